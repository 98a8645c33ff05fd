# A device sends its backlog to a node with a hung disk again and again

**Found by** the simulator, in seed 5009996, before the release of 0.8.0.

**Symptom.** A device that could reach only such a node sent it 100 kB every 6 to 10 s.

**Cause.** The node closes each new connection at once. Offers leave ahead of any word from the node, and what a connection lost never counted as a failed flight.

**Fix.** It counts if the connection ends within two round trips of coming up, on a link that is not thin. After two such flights, one batch goes at a time. On a thin link that is cut often, such an end is common and says nothing of the node.

**Test.** `stalls::a_device_that_reaches_only_a_node_with_a_hung_disk…` in the simulator.

# A part of a payload outlasts its deleted space

**Found by** the simulator, before any release had deletions.

**Symptom.** A `.part` file of a deleted space stayed on a node.

**Cause.** A co-owner had asked the node for a second copy just before the deletion. The job that removes dead payloads ran before the first bytes came, found nothing, and so was not repeated. Only a fetch that ends had it run again, and this one never did, since its source had removed the payload.

**Fix.** On each beat a node gives up its fetches of dead payloads, and has the job run after them. It begins none for a peer.

**Test.** `deletions::a_fetch_that_the_deletion_has_overtaken…` in the simulator.

# `add-node` overwhelms a hundred nodes on ten cores

**Found by** a model testing under stress.

**Symptom.** A node is added to 100 that share ten cores, and no write is saved for over 30 s. On a busy machine they do not even become ready.

**Cause.** A node's background work went by the clock and grew with the cluster, so it did not shrink when processors ran short.

- Every node pinged every other four times a second, which took 7 of the 10 cores. A change of map doubles the links.
- Reviews of 4,851 pairs took several milliseconds in every hundred. Those of missing peers and of a seal had no pause at all.
- The saving thread took peers' frames for 0.5 ms, however long the turn after that was. They piled up until their links counted as silent, and each link that closed was more work.
- Each vote or finished step that a node heard of made it tell all peers all that it knew: messages in the cube of the cluster's size.

**Fix.** Past 32 nodes the heartbeat, the times for silence and the pause after a review grow with the cluster (`node/src/peers/rhythm.rs`). The pause counts all the pairs that a review looks at.
Peers' frames get as long as the last turn took. What a node has only heard is passed on once in a heartbeat.

| three runs each, on a quiet machine | before | after |
|---|---|---|
| the slowest save | over 75, 31 and 9.3 s | 1.0, 1.9 and 1.8 s |
| all are ready after | 4.7 to 6.2 s | 2.8 to 3.2 s |
| cores in use while idle | 5.6 to 6.1 | 2.1 to 2.7 |

With compilers on the same cores and no LTO, the slowest save took 11 s. The control, a restart of one node, delayed none.

**Wrong guesses.** The 50,000 handshakes of the three stages were blamed first. They led no profile, and are still made: keeping connections across a stage would touch what seals a map.
Bounding the dials did not end the collapse. With only the slower heartbeat and gossip, the nodes still did not become ready. The last two changes were made together, and not measured singly.

The runner's parts had been made to ask the nodes less often, which hid a collapse of this kind at a start. They ask as often as before again.

**Test.** `large::an_idle_node_of_many…`, `a_node_hears_from_each_peer…` and `reviews_pause…` in `crates/node`; `maps/add_node_collapses_100_nodes_on_10_cores` in `checks/bugs`, which runs only when it is named. `peers_frames_do_not_pile_up…` in `crates/server` covers the time for peers' frames, on a clock of its own.

**Cost.** Among 100 nodes, one that is cut off from its peers takes 3 s to say so, in place of 1 s, and a dead link is closed after 9 s. Devices' writes move by their own timers, as before.

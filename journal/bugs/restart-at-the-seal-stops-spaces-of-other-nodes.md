# A restart at the seal, beside a dead node, stops spaces that neither ever owned

**Found by** a model testing the operator's tools.

**Symptom.** A node had just died and was being replaced. Another was restarted cleanly at the seal. Every space that moved then saved nothing, also those whose old and new owners were all up and had never restarted, until the dead node was back or given up.

**Cause.** A node called its seal firm only once that was so beside *every* pair of old nodes. It never is beside the dead node and the restarted one, which waits for the dead one's log. The rule, and its model, concern one space's three owners only.

**Fix.** A seal can be firm in all spaces but those shared with one named pair (`Firmness` in `standing.rs`). Reading such a node counts in those other spaces. It does not count towards the end of the change, and not if the node's past is in doubt.
A node says this only from 2 s after the seal, so a change without faults sends the same messages as before.

**Not done.** A set of pairs would be general, but has thousands of members among a hundred nodes, and goes in every `Pong`. Two restarts at the seal beside a dead node, which is three nodes at fault, still stop all moved spaces.

**Cost.** The other spaces pause for about 2 s. The change of map itself still waits for the dead node, or for `--accept-loss`.

**Test.** `a_restart_at_the_seal_beside_a_dead_node_stops_no_space_of_other_nodes` in `crates/node/tests/cluster/maps.rs`, which was seen to fail first.

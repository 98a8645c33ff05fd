# A restart at the seal, beside a dead node, stops spaces that neither ever owned

**Found by** a model testing the operator's tools.

**Symptom.** A node had just died and was being replaced. Another was restarted cleanly at the seal. Every space that moved then saved nothing, also those whose old and new owners were all up and had never restarted, until the dead node was back or given up.

**Cause.** A node called its seal firm only once that was so beside *every* pair of old nodes. It never is beside the dead node and the restarted one, which waits for the dead one's log. The rule, and its model, concern one space's three owners only.

**Fix.** A seal can be firm in all spaces but those shared with some named pairs (`Firmness` in `standing.rs`). Reading such a node counts in those other spaces. It does not count towards the end of the change, and not if the node's past is in doubt.
A node says this only from 2 s after the seal, so a change without faults sends the same messages as before.

The first fix named one pair only, so two restarts beside the dead node still stopped all moved spaces. Each restart adds one pair.

**Limit.** At most 32 pairs are named, since a node of a hundred has thousands, and they go in every `Pong`. Past that, all moved spaces wait as before.

**Cost.** The other spaces pause for about 2 s. The change of map itself still waits for the dead node, or for `--accept-loss`.

**Test.** `a_restart_at_the_seal…` and `several_restarts_at_the_seal…` in `crates/node/tests/cluster/maps.rs`, which were seen to fail first.

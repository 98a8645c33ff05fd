# A change of map never begins if the first node is cut off

**Found by** a model cutting links under map commands.

**Symptom.** Node 0 reached no other node, but the operator reached it. `add-node --no-wait` exited with 0 and nothing happened. Every later command waited behind that proposal. `cluster open` proposes in the same way.

**Cause.** A proposal went to the first node that took it, which was to spread it.

**Fix.** It goes to all nodes at once. A command that finds a proposal, its own or another's, hands it to the nodes that lack it. And the wait for the end of a change leaves out a node that has had no link for 3 s, since that reports an earlier stage for good.

**Cost.** One connection to each node, as the look before it has.

**Test.** `a_change_of_map_begins_although…` in `crates/cli/tests/zones_and_cuts`.

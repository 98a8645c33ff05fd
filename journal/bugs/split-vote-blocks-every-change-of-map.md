# A split vote blocks every later change of map

**Found by** a model testing the operator's tools.

**Symptom.** Two commands at once, beside a lost node, split the vote two to one among four. No change of map could be chosen again.

**Cause.** Each node voted once. Voting again is not safe with a single step, since the absent node's vote could have made a majority for either map.

**Fix.** The nodes vote in pairs of steps, to prefer and to commit, and go on whenever they have seen a majority. It is still gossip that only grows, with no leader and no time-out. A vote of 0.7.0 counts as the first step's.

**Options.** Letting the leader win after a time-out can choose two maps. Ballots that the command drives would end the rule that a command may die once one node has its map.

A command whose map has lost proposes again. At first it made a new key for that, and the script that showed the bug, like an operator, had already started the node with the old one. It now keeps the node.

**Cost.** One more write of the ledger on each node for each change of map.

**Test.** `a_split_vote_beside_a_dead_node…` and `a_new_node_whose_map_has_lost…` in `crates/node/tests/cluster/maps.rs`; random orders of gossip and deaths in `crates/node/src/agreement.rs`.

# A new node that loses its folder holds up the change of map beside a dead node

**Found by** a model testing the fixes to nodes. The node waited for the dead one, although it had never owned anything, and the map was not sealed.

**Cause.** A joining node that finds all old nodes but one still copying stops waiting, but did so only if no peer remembered an earlier boot of it.

**Fix.** That condition is gone. Nothing is saved under the new map before two old nodes' seals are firm, and one of those two is then among the nodes that it has read. That says nothing of the node's own past.
But an earlier boot could also have voted on a further map, or pledged. It now does neither before it has heard of two firm seals (`Peers::has_joined`).

**Cost.** A new node pledges about a round trip later.

**Test.** `going_on::a_new_node_that_loses_its_folder_joins…` and `a_new_node_that_has_lost_its_folder_helps…`.
`a_new_node_does_not_vote…` and `a_new_node_pledges_only_once…` each fail without their half of `has_joined`. They show the early vote and the early pledge, and no harm that follows from either.

# Beside a dead node, an `add-node` whose node never starts could not be undone

**Found by** a model testing the operator's tools. `remove-node` of the new node waited without end, and `replace-node` of the dead one behind it. All spaces went on saving, with two copies.

**Cause.** A map that had been chosen had to be gone through, and two of this one's nodes were away.

**Fix.** `cluster abort` [withdraws](../local-changes-of-map.md) the change. The old map's nodes now choose between the seal and a withdrawal by a majority, so two of three can.

| considered | why not |
|---|---|
| seal the map without both | that was so once, and [stopped the spaces](new-node-that-misses-the-seal-waits-for-a-dead-one.md) that both own. Two of four nodes cannot choose the next map either |
| abandon the map without a vote | any one node could seal, and the dead one might have |

**Test.** `going_on::a_new_node_that_never_starts_is_withdrawn_beside_a_dead_one`.

# Beside a dead node, an `add-node` whose node never starts cannot be undone

**Found by** a model testing the operator's tools. `remove-node` of the new node waited without end, and `replace-node` of the dead one behind it. All spaces went on saving, with two copies.

**Cause.** A map that has been chosen has to be gone through, and two of this one's nodes are away.

**Open.** It ends once either is started, the dead one on an empty folder if need be.

| considered | why not |
|---|---|
| seal the map without both | that was so once, and [stopped the spaces](new-node-that-misses-the-seal-waits-for-a-dead-one.md) that both own. Two of four nodes cannot choose the next map either |
| abandon a map that is still copying | any one node may seal, and the dead one may have. The others would have to promise durably never to seal, in a way that outlasts a lost disk, and a later stage would have to outrank that seal. That is a new step of the protocol, which no model covers |

**Test.** `going_on::a_new_node_that_never_starts_can_be_removed…`, which is expected to fail, and `a_new_node_that_had_not_started_is_removed_once…` for the way out.

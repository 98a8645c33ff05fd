# A refused write is saved after its space has moved off a dead owner and back

**Found by** a model checking a record of clients' requests.

**How it showed.** An owner logged a write and died, and its author was revoked. `add-node` moved the space off the dead node, and the write was then refused and discarded.
`remove-node` gave the space back. The dead node started, shipped the write, and every device got it.

**Cause.** A refusal waited only for the [intents](../intents.md) of the space's present holders, since a node that gains a space drops what it has from before.
But a node that has slept through both changes never sees that it lost the space, so it drops nothing.

| option | why not, or why |
|---|---|
| A node that has missed a change of map drops its unsaved records | It cannot know which are unsaved, and may have one of the two copies |
| **Wait for any absent node that has named the batch** | Chosen. Nodes keep no earlier maps, so they cannot tell which were owners |

**Fix.** `Peers::prospect` also counts other nodes that are not being read, whenever one may have missed a change of map. One that is read has taken up the present map, and will drop those records if it gains the space again.

**Tests.** `refusals::it_waits_although_the_space_has_moved_off_that_owner…` and `it_is_refused_for_good_once…` in the simulator.

**Cost.** Moving a space off a dead node no longer ends the wait: that node has to be back or out of the map. During a change of map, or after one that a node has missed, an absent node that never owned the space can hold up a refusal too.
That takes an owner's restart with the write in hand, or that the absent node counts as having named everything.

That was the fix of 0.8.0. Such a write is now [in doubt](../refusals-in-doubt.md) and waits for nothing, so that code and its tests have been replaced.

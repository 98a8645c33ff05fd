# Which membership edit wins

## The problem

Up to 0.6.0 each edit carried a generation, one above the highest that its author saw, and the highest won. A restored cluster has forgotten the
generations given out after its backup. The operator's repeated revocation therefore ranked below the tablet's lost grant, which the tablet then offered back.
Lost promotions outranked repeated demotions in the same way.

## Options

| option | why not |
|---|---|
| take the generation from the wall clock | a wrong clock then decides who may read, and one far in the future could never be overridden |
| jump far ahead while the space is closed | a second restore of the same backup loses grants from after the jump. It also does nothing for a revocation made after opening |
| a revocation wins over grants that are not its descendants, by the tree's own parents | right, but it changes what stored edits mean, and needs ancestor queries and causal order wherever edits are applied |
| **an edit names the edits that it replaces, and the least role among the rest counts** | chosen |

The state of a device is two sets that only grow, so any order gives the same result. Stored edits of the old form keep their meaning, and count only until a new one names the device.
It costs 8 bytes for each group of devices in an edit, and 8 bytes of memory for each replaced edit of a device.

The price: a lost lesser role that comes back after a restore also outranks a new greater one, until that is granted again. That errs on the safe side.
The client's detour for generations near the end of their range is gone, since no edit can put itself out of reach any more.

## A mistyped id

A revocation of an id that the space has never had now fails whole, as any bad line does. Recording it and failing afterwards would make the second try succeed in silence.
While a restored space is closed, strangers are expected, so they are only named.

## Another device's key in a folder

A node takes a former writer's change from a current writer, and restores need that. So the device has to keep the rule. The store now names its owner, and does not open with another key.
An older folder names none and adopts the key that it finds. For those, local writes by another author go to the refused list, and no retry takes them up.
Writing the owner at the first opening added a commit to every new folder; it is now part of the first join's.

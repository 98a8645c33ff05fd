# A device copies erased content after damage to its index

**Found by** the simulator, in seed 10014972.

**Symptom.** A tablet keeps an erased object's content in `store/content`, two minutes after the erasure.

**Traced,** by searching the tablet's files at each step. The object is erased, and before the tablet hears of that it is killed, and both copies of its index's metadata are damaged. It starts, compares, and hears of the erasure.
It then copies the type to a new file, and deletes the old one. The new file is as long as the old one, and has the erased content at the same places.

**Cause.** The damage brings back an earlier selection, without the type, while its histories are still held. No purge is fetched for a skipped tree, and the copy takes every held history along.

**Fix.** An erased head drops a held history that is not kept, and has the type wiped. **Cost.** None.

**Test.** `erasure::a_history_that_is_held_but_not_wanted_goes_when_its_object_is_erased`. Its first version passed without the fix: its object had a large payload, and the history then went by another way.

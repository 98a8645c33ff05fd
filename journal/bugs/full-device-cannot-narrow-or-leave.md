# A full device could not narrow after many unpinnings, nor leave after many keyed writes

**Found by** a model testing the clients.

**Symptoms.** An app on a full disk unpinned about 2,770 notes to make room. From then on narrowing, leaving and writing all failed, also after a restart. Another tablet, with 12,000 long keys, could not leave a full disk at all.

**Causes.** Unpinning could draw all of the reserve, as a step that frees room. But it frees small content only later, by a copy that needs room first.
Leaving named every record of the space in one commit, which can be longer than the whole reserve.

**Fix.** Unpinning and discarding leave 64 KiB, for narrowing and leaving. If leaving does not fit, it keeps the space's long tables for now. They go once the disk has its headroom again, or when the space is joined again.
Putting them off always would be one path less, but the merge that wipes the space's records could then come before their removal.

The first version tried only once, and again at each opening. A model testing it found that the keys stayed although room had come, and that their removals took all that leaving had freed.

**Third fix.** A space that was mostly keys still freed little until other room came. Once the leaving is durable, a merge of all runs now leaves those records out, with no removal for each. The store is told so only in memory, and a join ends it, so it cannot reach later keys.
That merge needs room for the other spaces' records. Without it, the keys go once there is room, as before.

**Cost.** A full disk takes a sixteenth fewer unpinnings.

**Test.** `narrowing_works_after_as_many_unpinnings…`, `the_keys_of_a_space_that_is_left…` and `a_space_with_more_keys…` in `crates/replica`, and the cases `unpinning_on_a_full_disk…` and `a_full_tablet_cannot_leave…`.

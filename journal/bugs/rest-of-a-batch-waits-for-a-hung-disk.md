# The rest of a batch waits for a device's hung disk

**Found by** the simulator, seeds 8522, 16350 and 36357 with a hung disk, and 13849 and 18870 with a full one.

**Symptom.** A tablet offers a batch again and again, and the node answers `Gone`. It ends once the disk works.

**Cause.** One change of the batch has expired. The rest can go only after the tablet has stored the cutoff and split the batch.
With a flush that hangs it takes no more frames. With a full disk, its reserve was spent. The simulator's reserve is 8 KiB.
With a real one of 1 MiB and up to 3 MB of expired writes, the rest was saved within 0.3 s in ten trials.

**Fix.** A device that is told `Gone` while its disk holds up the feed asks its node for the purges and cutoffs, as a full one does anyway. It checks their signatures at once, since jobs can hang too.
A cutoff that comes so reaches only unsaved writes, and the periods are dropped when the feed brings it. The split is a commit of its own. Up to 8 KiB of it may wait in memory for room, so it needs no reserve.

**Left.** With the reserve spent, a larger dead part, or an erased one, still waits for room. More in memory could take the last room from narrowing.

**Wrong guess.** That the batch would have to be split beside a store that knows nothing of it. A commit needs no fsync to count in memory, and the rest of the batch is durable already.

A node could log the live part instead, for devices that say that they expect it. But a device takes a batch for saved once any of it is shown, so its write to the expired object would miss the refused list. That was read through, and not built.

**Wrong turn.** The check of progress was first made to excuse such writes. That was taken back.

**Taken back in 0.11.0,** for cutoffs. It let an object be [shown without its last edit](expired-object-is-shown-without-its-last-edit.md). The wait is now a stated limit. Purges are still asked for.

**Test.** `suspected/the_rest_of_a_batch_waits_for_a_hung_disk_once_a_part_is_erased`.

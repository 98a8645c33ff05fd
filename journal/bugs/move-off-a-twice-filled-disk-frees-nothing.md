# A move frees nothing on a disk that was filled twice

**Found by** CI.

**Symptom.** Another program fills a node's disk, and then the reserve that the node gives up. A space is moved away, and its room is not back after 45 s. The node logs "the disk has refused a write" throughout. That happened in 3 of 14 runs; in the others the room was back within 2 s.

**Wrong guess.** That the node's other writes took the second reserve before the pack did, as [on btrfs](full-btrfs-stays-full.md). A listing of the disk in 3 failed runs of 18 showed that file still there.

**Cause.** The departure had fitted in the last page of the log, and its commit had not fitted in the last page of the index. No pack is made before that commit is durable, so no pack failed.
The index's failure should have asked for the reserve. But the node looked at failures only on its beat, and forgot one at once if the log itself was durable.
The same held for an erasure, with a second gap: between its being logged and its being durably indexed, the node saw nothing to free.

**Fix.** A job's failure is noted when it comes. A deletion that is not yet durable in the index counts as something to free.

**Test.** `so_does_one_whose_log_has_taken_the_departure…` and `an_owner_whose_log_has_taken_an_erasure…` hold the index's fsync until the disk is full. The case `move_frees_nothing_once_the_reserve_is_taken_too` is unchanged, and passed 30 times of 30.

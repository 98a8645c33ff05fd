# The simulator forgets the damage in a copy of a disk

**Found by** the seeds 10014141, 12301280 and 12302895 at ad5eec24.

**Symptom.** A node "has set apart a log that nobody harmed".

**Cause.** The simulator damaged a node's log, and then copied its disk. The node was mended, so its excuse ended. Later the copy was put back, and the simulator took that for sound.
In 12301280 the copy had the damaged log, which the node rightly set apart again. In the other two it already had the folder of a log that was set apart.

**Fix.** A copy that is kept records what had been done to the disk by then, and the machine inherits that with the copy's files. The check itself is unchanged, and a sound copy excuses nothing.
Running `verify` on the copy was the other option. That would also excuse damage which the product had done to itself.

**Tests.** `salvage::a_mended_node_may_set_apart…` failed with the seeds' message before the fix. `a_log_that_is_set_apart_after_a_sound_copy…` shows that the check can still fail.

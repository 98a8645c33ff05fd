# A half-restored space is opened, or an empty one

**Found by** a model testing backups on real processes of 0.9.0.

**Symptom.** A restore of all spaces was interrupted, and one small space was then restored. `cluster open` passed, and the other space lacked 2,300 of 3,000 objects. After a rebuild, `restore --space` alone also let the other spaces open empty.

**Cause.** One empty file stood for "a restore is unfinished", and any restore that ended removed it.

**Fix.** `restores.json` in the cluster's folder has each space that a restore has seen in its sources since the last `open`. `open` refuses while a restore of one has begun and not ended, or while one that is closed has not been restored.

Keeping only the ids of the unfinished spaces was suggested. That misses the spaces that were never begun. It also lets a node's folder with a part of a space end the interrupted restore from the backup, so the file names the sources too.
A deleted space is not waited for, and a separate cluster may leave spaces out, since getting one space back is its job.

**A bug in that fix,** found by reading. A source was known by its path. So another disk at the same mount point ended the restore, and the same backup at another path could not.
A source is now known by a hash of a space's changes, in order. The hash is kept after each block, so a backup that has had further runs still counts.

**Cost.** A restore that was interrupted, and whose source has since been mended or pruned, needs `open --accept-loss`.

**Test.** `slips::a_lost_space_that_a_restore_has_left_out_is_not_opened_empty` and `slips::a_restore_that_has_stopped_is_not_ended…` in `crates/cli`. The case `a_half_restored_space_is_opened_once_another_has_been_restored` kills a real restore.

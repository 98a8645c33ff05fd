# After an upgrade on a full disk, writes and narrowing fail for good

**Found by** a model testing upgrades.

**Symptom.** A folder of 0.7.0 with less room than its commit log took about 15 small writes. After one more step that freed little, not even dropping 20 MB of photos worked.

**Cause.** The log's spare caught up until the disk was full, and kept that part. So it took each half of the reserve as soon as that was given up.

**Fix.** A second copy of more than 64 KiB, of commits or of a run, is made only if it leaves 2 MiB free. A quota shows only when a write fails, so what has been copied is then cut off again.

**Cost.** On a nearly full disk, writes go with one copy a little sooner.

**Test.** `spares::a_spare_of_the_commit_log_that_is_far_behind…` in `crates/store`.

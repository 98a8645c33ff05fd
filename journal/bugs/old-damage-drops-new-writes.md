# Damage to an old commit drops new writes, or wedges them

**Found by** a model testing damage to a device's disk.

**Symptom.** After a bit flipped in a commit about writes saved long before, new writes were called saved and dropped, or were never offered again.

**Cause.** The lost commit had removed a batch's entry, which came back. Outbox numbers began again at each opening, so it claimed new writes. One of them that showed in the index then confirmed them all, or two overlapping batches waited for each other.

**Fix.** The commit log has a [second copy](../second-copies.md). Numbers go on from the log's length. Only a verdict shows a batch saved. In a folder that an earlier release left with overlapping entries, the one whose size fits counts.

**Cost.** None beyond the second copy.

**Test.** `damage::no_number_of_the_outbox…` and `an_old_commit_that_is_lost…` in `crates/replica`. The overlap has no test, and was tried only on a folder of 0.7.0.

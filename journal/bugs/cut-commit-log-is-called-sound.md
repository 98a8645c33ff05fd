# A device's commit log loses its end in silence

**Found by** a model testing restores.

**Symptom.** With the last commit flipped, the last page zeroed, or the log halved or deleted, confirmed writes were gone and `verify` said "sound".

**Cause.** Nothing outside the log recorded its length, so a bad end looked like a torn write.

**Fix.** The log's [second copy](../second-copies.md) mends it, and `verify` reports that. A note of the length shows a loss from both copies. An empty commit after each fsync would have found only the first case.

**Cost.** A second fsync for each local write.

**Test.** `spares::a_commit_log_that_is_harmed_in_both_copies…` and `verify_reports…` in `crates/store`; `damage::no_damaged_commit_takes_a_confirmed_write…` in `crates/replica`.

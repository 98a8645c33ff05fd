# A retry on a full disk blocks the device

**Found by** a model testing full disks.

**Symptom.** A retry of 2 MB of refused notes on a full disk answered `unconfirmed`. They counted as unsaved but were never saved, and writes and narrowing failed until a restart.

**Cause.** The retry's commit stayed in memory. It could never be written, and every later commit waited behind it.

**Fix.** Each slice is written at once. One that does not fit is rolled back, and the retry fails with `storage_full`.

**Cost.** One write without an fsync for each slice, in the caller's turn.

**Test.** `full_disk::a_retry_that_does_not_fit_changes_nothing_and_holds_up_nothing` in `crates/replica`.

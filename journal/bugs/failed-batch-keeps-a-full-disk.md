# A batch that fills the disk keeps that room

**Found by** a model testing the library.

**Symptom.** The batch failed with `storage_full`, and the disk stayed full until the device was opened again.

**Cause.** Room comes back by removals, a flush and a merge, and each could be stuck. The batch had left no room for the removals. A flush that had begun still held its records, and did not fit. And a flush that was asked for during another waited for the next write.

**Fix.** A long write fails while there is still room to undo it. A quota gives no warning, so there the clearing of over 4 MiB borrows the reserve. A flush that has not fitted leaves out the values that durable commits have removed since. One that is owed begins at the next turn.

**Wrong guess.** The flush alone was suspected. Without the last two parts, seven of fifteen disks stayed full.

**Cost.** A long batch needs free room for one more copy of itself, up to 36 MiB.

**Test.** `leases::a_long_write_that_fills_the_disk…` in `crates/replica`.

# A revocation that damage takes off the end of a log is not counted as a loss

**Found by** a model testing the operator's tools. A device was revoked on two owners. Within a second one was wiped, the other was killed, and a bit of its last record flipped. Nothing closed, and the device saved, in 3 of 4 runs.

**Cause.** A bad last record passes for a torn write unless the ledger or the index says that it was durable, and they are written once a second. So only one of the two owners knew of a loss.

**Fix.** The name of `born-…` already had the end of the last edit of members, and a start now compares the log with that. For this the mark moves only after an fsync that has succeeded, or a power cut on two full disks would close spaces.

**First attempt.** It wrote the ledger as soon as such an edit was durable. That cost an fsync more. It also moved the simulator's random draws, and four scenarios then ended otherwise.

**Cost.** None: the fsync's job already moved the mark.

**Left.** A file system that keeps no birth times has no mark, and a node may die between the fsync and the renaming. Two owners have to lose data for either to matter, which is beyond what the guarantees assume.

**Test.** `restoring::a_revocation_that_is_gone_from_the_end_of_a_log…` in `crates/cli/tests`.

# Two late backups of 0.7.0 bring a lost space back open

**Found by** a model testing the operator's tools. Two nodes of one zone were restored from backups that a restore under 0.7.0 had passed over. A lost space came back, nothing closed, and a revoked device saved.

**Cause.** To spare [folders that are only moved](late-backup-of-0-7-0-comes-back-open.md), a backup did not count as late if it had the boot that a peer remembered. The other backup remembered it.

**Fix.** That exception is undone, since a needless `cluster open` is the lesser harm. Believing only peers without a loss would not do: one that has recovered still has its backup's memory of a node that it has not met since.

**Wrong guess.** The first forms of the test passed without the fix. Their backups remembered boots that the other nodes lacked, which showed further losses.

**Test.** `upgrades::two_late_backups_of_0_7_0…` in `crates/node/tests`.

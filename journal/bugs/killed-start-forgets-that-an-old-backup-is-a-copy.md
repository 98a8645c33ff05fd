# A killed start forgot that an old backup was a copy

**Found by** a model testing the operator's tools.

**How it showed.** Backups of 0.5.0, 0.6.0 or 0.7.0 were put back with `tar`, without `--recover`. Each node logged that its folder was a copy, and was killed at its first fsync. The next start noticed nothing, and a device that was revoked after the backup saved a write.

**Cause.** Those releases made no [birthmark](snapshot-copied-back-is-taken-for-a-restart.md), so the only sign is that the ledger was last written before it was made. The ledger's first write repeats its old bytes, to be sure of one sound copy. That took the sign away before the loss was stored.

**Fix.** A start that sees this sign first leaves a mark with a wrong name, which shows a copy until the ledger has noted it (`node/src/restore/birthmark.rs`).

Looking at both copies of the ledger would have covered a kill. But after a power cut a file can have its new time and its old bytes.

**Test.** `birthmark::a_backup_without_a_mark…`.

**Cost.** Two fsyncs, in that one start.

# After an empty start of all nodes, a backup without a ledger came back open

**Found by** a model testing the fixes to late backups. It found the opposite mistake in the same code, which is here too.

**How it showed.**
- All disks were lost, and the nodes started empty. Then one node's backup, whose two ledgers were unreadable, was started with `--recover`. Its space came back open, and a device that was revoked after the backup saved a write.
- A cluster was upgraded from 0.7.0, a node was added, and one node alone was restored. An owner that returned then closed three spaces, although nothing had been lost.

**Cause.** Nodes notice that all of them have begun anew because a backup [knows of none of their empty starts](../late-backups.md). A new ledger knew of no other node, so it was not compared. An upgraded ledger knew of no start, so it had none in common with anybody.

**Fix.** Each past without a record gets a name that stands for its starts (`note_unknown_past` in `node/src/restore/closure.rs`). All upgraded ledgers share one. A backup without a ledger gets one of its own, and so counts as late.

**Left.** That needs `--recover`. Without it, a node whose ledgers are both lost is taken for a damaged one of the running cluster, since closing spaces for ordinary damage would stop more than it saves.

**Tests.** `closures::a_backup_shows_an_empty_start_of_all_nodes_although_it_has_lost_its_ledger` and `earlier::an_upgraded_ledger_shows_a_loss…`.

**Cost.** Restoring one node from a backup without a ledger can close the spaces that a returning owner has yet to hear of.

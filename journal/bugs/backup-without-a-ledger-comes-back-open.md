# After an empty start of all nodes, a backup without a ledger came back open

**Found by** a model testing the fixes to late backups. It found the opposite mistake in the same code, which is here too.

**How it showed.**
- All disks were lost, and the nodes started empty. Then one node's backup, whose two ledgers were unreadable, was started with `--recover`. Its space came back open, and a device that was revoked after the backup saved a write.
- A cluster was upgraded from 0.7.0, a node was added, and one node alone was restored. An owner that returned then closed three spaces, although nothing had been lost.

**Cause.** Nodes notice that all of them have begun anew because a backup [knows of none of their empty starts](../late-backups.md). A new ledger knew of no other node, so it was not compared. An upgraded ledger knew of no start, so it had none in common with anybody.

**Fix.** Each past without a record gets a name that stands for its starts (`note_unknown_past` in `node/src/restore/closure.rs`). All upgraded ledgers share one. A backup without a ledger gets one of its own, and so counts as late.

**Found in the fix,** by a model testing it. If that backup started together with the empty nodes, their starts passed for first ones, and its space was open again, which 0.7.0 had not allowed. Such a past now also says that every node of the map has run before.
The first form also needed `--recover`, to spare a running cluster whose node has only lost its ledgers. That traded a way in for a rare wait, so the flag no longer counts.

**Tests.** `closures::a_backup_shows_an_empty_start_of_all_nodes_although_it_has_lost_its_ledger` and `earlier::an_upgraded_ledger_shows_a_loss…`.

**Cost.** A node that has lost both its ledgers can close the spaces that a returning owner has yet to hear of (`a_node_that_loses_its_ledger_beside_a_returning_one…`, which is expected to fail).

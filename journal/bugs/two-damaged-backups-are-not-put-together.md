# Two damaged backups that have every edit between them bring back half

**Found by** a model testing the fixes to restores. Both nodes had been removed. 453 to 636 of 1,000 edits came back, and the status was healthy.

**Cause.** An owner passes over a damaged log's changes that lack their parents, and each log was offered once. The parents then came from the other.

**Fix.** A pass that has added anything, by a handover or a salvage, is named in the closure. That voids every receipt, and each damaged log is offered again, until no pass adds anything.

| other option | why not |
|---|---|
| the owner notes each parcel that adds | every node would write its ledger for each |
| take any answer but "saved" for an addition | `open` changes the map, which breaks links, so the backup would be [asked for again](backup-that-was-taken-in-is-asked-for-again.md) |
| count the passes | two nodes can reach the same count, and then neither learns of the other's |

**Cost.** A damaged log is read at least twice.

**Test.** `damaged_backups_that_have_a_history_between_them…` in `crates/node/tests/cluster/recovery/former_nodes.rs`. Its first form passed without the fix, since both nodes repeated their one parcel in turn.

What still lacks its parents after that is [kept for a later backup](damaged-log-is-given-up-before-a-later-backup.md).

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

# A removed node's backup from the end of its removal is not offered, and an empty folder is

**Found by** a model testing the fixes to restores.

**Symptom.** Restored from a snapshot of the last step of its removal, a node said that it could be switched off, and never called. With a folder from after that, it would not start with the newest cluster file.
And a removed node on an empty folder was listed as a late backup, so that `open` closed every space for it.

**Cause.** Whether a leaving node offered its disk followed from how far the change had come by its ledger, and not from what it had.

**Fix.** A node with a certain loss keeps that when it leaves, and one with no log offers nothing. `--recover` lets a node that has left start at its last address.

**Test.** `a_backup_from_the_last_step…` and `a_former_node_on_an_empty_folder…` in `crates/node/tests/cluster/recovery/former_nodes.rs`, and `a_folder_from_after_a_nodes_removal…` in `crates/cli/tests/restoring`.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

# A late backup with a newer map takes saved changes out of a working cluster

**Found by** a model testing the fixes to restores.

**Symptom.** All disks were lost, and the nodes were started empty with the cluster's *first* file, which looks like a new cluster. Devices saved. A backup was then restored whose map lacks two of those nodes.
They left, warned that their folders may have changes, and did not offer them.

**Cause.** A node that leaves offers its folder only if it knows of a loss, and the map reaches it before any word of that.

**Fix.** A layout travels with the [empty starts](late-backup-after-an-empty-start-comes-back-open.md) that were known when its line of maps was first changed, its *lineage*. A node that has none of them, and is left out, offers its folder as a late backup.
Offering after any departure with no handover would not do: a node that was removed while it was down would never be told that it can be switched off.

**First attempt.** The layout travelled with the empty starts that its sender knew of. A node that heard of the map only from one which had started empty with it could then not tell.

**Cost.** Up to 256 more ids in the ledger.

**Tests.** `nodes_that_a_late_backups_map_leaves_out…`, `a_node_that_hears_of_a_late_backups_map_only…` and `a_node_that_was_removed_while_it_was_down…` in `crates/node/tests/cluster/recovery/former_nodes.rs`.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

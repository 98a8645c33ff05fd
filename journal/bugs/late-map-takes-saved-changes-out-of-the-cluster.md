# A late backup with a newer map takes saved changes out of a working cluster

**Found by** a model testing the fixes to restores.

**Symptom.** All disks were lost, and the nodes were started empty with the cluster's *first* file, which looks like a new cluster. Devices saved. A backup was then restored whose map lacks two of those nodes.
They left, warned that their folders may have changes, and did not offer them.

**Cause.** A node that leaves offers its folder only if it knows of a loss, and the map reaches it before any word of that.

**Fix.** A layout travels with the [empty starts](late-backup-after-an-empty-start-comes-back-open.md) that its sender knows of. A node that has none of them, and is left out, offers its folder as a late backup.
Offering after any departure with no handover would not do: a node that was removed while it was down would never be told that it can be switched off.

**Left.** A node that hears of that map only from one which had started empty with it cannot tell. It has to be started with `--recover`. `a_node_that_hears_of_a_late_backups_map_only…` is expected to fail for that.

**Test.** `nodes_that_a_late_backups_map_leaves_out…` in `crates/node/tests/cluster/recovery/former_nodes.rs`.

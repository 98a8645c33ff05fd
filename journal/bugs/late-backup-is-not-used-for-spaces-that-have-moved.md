# The late backup of a node in the map is not used for spaces that have moved

**Found by** a model testing the operator's tools.

**Symptom.** All nodes were lost, one was restored, the cluster was opened and a node added. A newer backup of another node then brought back the spaces that it still owned. The others stayed at 0 of 20 objects, and the status was healthy.

**Cause.** Only closed spaces were handed over, and one node's loss closes nothing.

**Fix.** A [late](../late-backups.md) node offers all that it no longer owns. If the cluster had started empty with nothing closed, the backup's memory of earlier starts counts as an opening.

**What failed.** At first a node compared only its own first start with the backup's memory. Nodes that were added later are not in that, so spaces of theirs came back open. They now compare the others' first starts too.

**Test.** `the_late_backup_of_a_node_in_the_map…` and `a_backup_that_has_seen_the_opening…` in `crates/node/tests/cluster/recovery/closures.rs`; `a_late_backup_closes_only…` in `former_nodes.rs`.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

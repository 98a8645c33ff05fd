# The backup of a node that the newest map has removed is not used

**Found by** a model testing restores.

**Symptom.** Three nodes were backed up, and then removed from a cluster that had grown. Only one of the later nodes had a backup. After the restore, the spaces that only the first three had were in no list, and the status was healthy.

**Cause.** Nobody dials a node that the map leaves out, and nobody could trust it, since its key may have leaked.

**Fix.** Such a node calls the cluster's nodes itself (`restore/former.rs`), and the status names it. `cluster open` has them trust it unless the operator's folder says that it was replaced. It then hands over as any former owner does,
and `open` refuses once, so that the members are checked afterwards.

| other option | why not |
|---|---|
| trust any key that a signed map has had | a leaked key could bring a revoked admin's forged grants |
| take only changes whose authors may still write | a change that was saved just beside its author's revocation would be lost, with all that follows it |
| dial the old address | the replacement usually has it |

**Left.** A former node whose old peers have all left needs the newest cluster file to find the cluster.

**Test.** `the_backup_of_a_node_that_a_later_backups_map_has_removed…` in `crates/node/tests/cluster/recovery/former_nodes.rs`, and `the_backups_of_removed_nodes…` in `crates/cli/tests/restoring`.
The first was expected to fail before. It now gives the old nodes the newest file, has large payloads, and has the operator trust one of them.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

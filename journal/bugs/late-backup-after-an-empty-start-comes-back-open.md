# After all nodes have started empty, a late backup can bring its spaces back open

**Found by** a model testing the fixes to restores. A revoked device saved, if the other nodes had since been wiped or moved in turn, or one had been given `--recover` and the third was down.

**Cause.** The sign of such a loss was that the backup remembers another first start than the cluster does. But the cluster forgets a node's first start at its next loss.

**Fix.** Nodes keep and pass on the ids of all empty starts. A backup that has none in common with the cluster is from before a loss of all disks.

**Cost.** Up to 256 ids in the ledger, and on each new link. In a cluster that began under 0.7.0 and has had an empty start since, a backup from before that start counts as [late](../late-backups.md).

**Test.** `a_backup_shows_an_empty_start_of_all_nodes…` in `crates/node/tests/cluster/recovery/closures.rs`.

# After a restore to a map that shares no node with the last, nobody finds the cluster

**Found by** a model testing the operator's tools. All nodes had moved since the backups. `cluster status` found no node, and a device dialled only the lost ones.

**Cause.** Both go by their newest map, and the restore's steps did not say that they need another file.

**Fix.** Only the manual has changed: its steps now name the [file that is kept](wiped-node-that-is-leaving-will-not-start.md) for a node that leaves. A device that knows no present node needs the new file, as it does without a restore.

**Test.** `maps/devices_ignore_the_copied_file_of_a_restored_cluster` in `checks/bugs` takes those steps, with a copy of its own of the old file.

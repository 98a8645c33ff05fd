# A snapshot that is put back is taken for a restart

**Found by** a model testing the fixes of restores.

**Symptom.** Snapshots of all nodes were copied over the folders, or rolled back, and the nodes started without `--recover`. Nothing closed, and a revoked device saved again.

**Cause.** The folder's mark was made anew only at a start. With no restart since the snapshot, `cp -a` wrote over the same file, which keeps its birth time.

**Fix, for a copy.** The mark's name says when it was born, so the ledger no longer has to. That makes it cheap to move: it is renamed after each fsync of the log that has an edit of members.
A copy that lacks a revocation has a mark whose name is gone, and so has to make a new file. The mark's change time would show `cp` too, but `chown -R` moves that, and some container platforms run it at each mount.

**No fix, for a rollback of all owners' file systems.** Take two runs that are the same up to the snapshots. In one the power then fails. In the other a device is revoked while it is offline, and the disks are rolled back.
In both, the nodes then start and that device alone calls. Every bit that the nodes and the device have is the same in the two runs, so the nodes do the same. In the first they must serve it unattended.
Only something outside can differ:

| witness | why not |
|---|---|
| the clock | the power can be off for just as long |
| a device that has the revocation | it already brings it back when it connects. Waiting for all devices would never end |
| the operator | every restart of all nodes would wait for `cluster open` |
| a hardware counter, or another service | the nodes have none. A node whose disk is not rolled back is such a witness, and is used |

**Cost.** An fsync of the folder for each group commit that edits members.

**Test.** `snapshots_that_are_copied_over_the_folders…` in `crates/cli/tests/restoring`. Its first form copied back folders that had lost nothing, so it now has a revocation to lose.
`snapshots_that_are_all_rolled_back…` in `crates/node/tests/cluster/recovery/closures.rs` is expected to fail.

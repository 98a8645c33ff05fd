# After all nodes have started empty, a removed node's backup is never taken in

**Found by** a review, and shown by a test. All disks were lost, and the nodes started empty on the first map. The folder of a node that had been added and removed again was then restored. It called for good, but `cluster status` did not list it, and its spaces did not come back.

**Cause.** A cluster asks for such a backup only if it knows of a loss. An empty start of all nodes shows only when [empty starts are compared](late-backup-after-an-empty-start-comes-back-open.md), and only nodes of the map did that.

**Fix.** The former node compares them at the first answer, and says from then on that it is late. The cluster then lists it. It does not take the name of that loss for an opened one, as it does from a peer, since the caller's key may have leaked.

**What failed.** At first it compared them with any cluster. One whose nodes all began with `--recover` has no empty starts, so the backup was late again after each opening.

**Cost.** One byte in each call.

**Test.** `former_nodes::a_removed_nodes_backup_is_taken_in_by_nodes_that_have_all_started_empty…` in `crates/node/tests`.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

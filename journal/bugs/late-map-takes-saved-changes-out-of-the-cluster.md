# A late backup with a newer map takes saved changes out of a working cluster

**Found by** a model testing the fixes to restores.

**Symptom.** All disks were lost, and the nodes were started empty with the cluster's *first* file, which looks like a new cluster. Devices saved. A backup was then restored whose map lacks two of those nodes.
They left, warned that their folders may have changes, and did not offer them.

**Cause.** A node that leaves offers its folder only if it knows of a loss, and the map reaches it before any word of that.

**Open.** Their folders keep all, and it comes back once they are started with `--recover`.

| considered | why not |
|---|---|
| offer after any departure with no handover | a node that was removed while it was down would never be told that it can be switched off |
| send the empty starts along with the map | it should work, but changes how every link begins, and there was no time to test it |

**Test.** `nodes_that_a_late_backups_map_leaves_out…` in `crates/node/tests/cluster/recovery/former_nodes.rs`, which is expected to fail, and the one after it for the way out.

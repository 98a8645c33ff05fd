# After `open`, a backup that was taken in whole is asked for again

**Found by** a model testing the operator's tools, on disks with slow fsyncs. It took up to three openings until a removed node could be switched off.

**Cause.** `open` changes the map just before it opens, and each change of map or restart has a former node offer everything again. If the opening came in the middle of that, the node took its handover for unfinished.

**Fix.** The node goes by the cluster's stored receipt, as `open` does.

**Test.** `a_finished_handover_counts_after…` in `crates/node/tests/cluster/recovery/former_nodes.rs`.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

# A backup whose index is built again hands nothing over

**Found by** a model testing the fixes to restores. A removed node's folder was the only copy, and its checkpoint was damaged. None of 8 spaces came back, and it said that it could be switched off.

**Cause.** The handover found its spaces in the index, and a new index leaves out those that have moved away.

**Fix.** While a node may have last copies, building the index notes those spaces in the ledger, before the index gets past them.

**Left.** If the index was built again before the backup was made, while nothing was lost, those spaces are not found. Reading every restored log through would find them, but would hold up each restore for that long.
No test shows that yet. A removed node that lost its checkpoint and ran again before the backup still handed all over, and one that stays in the map had none of those spaces to give, even with its index kept.

**Test.** `the_folder_of_a_removed_node_is_handed_over…` in `crates/node/tests/cluster/recovery/former_nodes.rs`.

**Beside it.** The folder of a node that was removed under 0.7.0 never called, since it has no signed map with that node in it. It now takes one from its cluster file, which has to be from before the removal. Only the tester's script has checked that.

# A backup whose index is built again hands nothing over

**Found by** a model testing the fixes to restores. A removed node's folder was the only copy, and its checkpoint was damaged. None of 8 spaces came back, and it said that it could be switched off.

**Cause.** The handover found its spaces in the index, and a new index leaves out those that have moved away. A change of map looked there too, so it never removed those spaces' large payloads.

**Fix.** Building the index notes those spaces in the ledger, before the index gets past them. They stay noted until a change of map drops them. A ledger of 0.7.0 has no such notes, nor has one that replaces a lost one, so the start then reads the log for them.

**First attempt.** It noted them only while the node knew of a loss. That missed an index that was built again before the backup was made.

**Wrong guess.** A first test of that found nothing. The index of a removed node never gets past those records, so each start meets them again. And a node that stays in the map keeps a moved space only if another has missed the change.

| other option | why not |
|---|---|
| the handover reads all of the log | it begins again at each change of the closure or the map, so every restore would wait for several passes |
| index the moved spaces too | nobody acknowledges them, so without a ledger all their changes would stay in memory |

**Cost.** The first start after the upgrade reads the whole log once if a node missed the last change of map. So does a start without a ledger, on any map but the first.

**Tests.** `recovery::moved_spaces`, `upgrades::a_backup_brings_back…` and `former_nodes::the_folder_of_a_removed_node_is_handed_over…` in `crates/node/tests`.

**Beside it.** The folder of a node that was removed under 0.7.0 never called, since it has no signed map with that node in it. It takes one from the cluster file that it ran with (`upgrades::a_node_that_was_removed…`), and refuses to start with a later one.
That stayed open in 0.8.0. Without a signed map, any key could pass for a removed node and hold up `cluster open`.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

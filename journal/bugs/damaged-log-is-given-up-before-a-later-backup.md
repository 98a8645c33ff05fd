# A damaged log is given up while a later backup would complete its changes

**Found by** a model testing the fixes to restores, for a removed node, and by a review for one in the map.

**How it showed.** Two damaged backups had one history between them, and were restored one after the other. The first handed over what fitted, and the cluster was opened. A removed node then said that it could be switched off. One in the map deleted its old log, so half of the history was lost for good. It did the same with changes that it was keeping for their parents, once a change of map had moved their space.

**Cause.** An owner passed over changes without parents and answered "saved", so the giver never knew. And the salvage kept such changes only in spaces that the node owned.

**Fix.** The answer names those trees. The handover and the salvage both note in the ledger how many each space has (`Ledger::stranded`). While there are any, the node keeps the old log and the space's large payloads, shows `damaged_trees`, and does not say that it can be switched off. The map commands say to keep its folder, which no test shows. Any later closure of the space has them offered again.

| other option | why not |
|---|---|
| the cluster remembers such a node, and `open` waits for it | every later opening would need that node or `--accept-loss`, although no further backup may ever come |
| the owners keep the changes without parents | they have no place for a change outside a history |
| offer them again whenever a device has brought something | a parcel that adds anything closes the space, which would then happen at any time |

**Cost.** If no backup has the parents, the count stays until the operator deletes the old log, even if devices have brought all of the history back.

**Tests.** `former_nodes::damaged_backups_bring_all_of_a_history_back_if…` and `closures::a_node_in_the_map_keeps_its_damaged_log…` in `crates/node/tests`.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

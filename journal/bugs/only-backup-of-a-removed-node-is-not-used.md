# If the only backup is a removed node's, the empty nodes may ignore it

**Found by** a model testing restores. The nodes of the map started on empty folders without `--recover`. In four runs of five they came up healthy with no space, and `open` found nothing closed. In the fifth, the removed node had reached one of them first, with its older map.

**Cause.** An empty disk is also how a new node begins, so the empty nodes closed nothing among themselves. Nobody waits for a former node while nothing is closed.

**Fix.** Empty nodes take a map after the first for true only once all of them have nothing else. That proves that the cluster has run and lost everything, so the node that finds it out counts its loss as certain, and the spaces close.
This does not depend on when the former node calls. Believing that node's own loss would have let a leaked key close a sound cluster.

**Cost.** A cluster that has changed its map, and is wiped to start afresh, needs `cluster open`.

**Test.** `nodes_that_all_start_empty_on_a_later_map…` in `crates/node/tests/cluster/recovery/former_nodes.rs`, and `losses/only_backup_of_a_removed_node_is_not_used` in `checks/bugs`.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

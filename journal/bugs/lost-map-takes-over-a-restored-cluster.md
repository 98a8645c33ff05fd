# A lost map takes over a restored cluster, and devices keep it

**Found by** a model testing restores.

**Symptom.** Nodes that had been added after the backups came back, and the restored cluster took their map: changes saved since were `not_found`. Devices that knew a lost map never took the restored one.

**Cause.** Maps were compared by version alone, and a restore used the same versions again.

**Fix.** `cluster open` first moves to a version beyond every lost one, and nodes link only on equal maps. See [restoring.md](../restoring.md).

A node of a lost map that returns *before* `open` still takes the cluster to its map. That is right, since it has later changes, and nothing has been saved since the restore: the restored nodes hand over what they have, even if that map has removed them.

**No fix** for lost nodes that are two owners of a space under their map, and stay cut off. They hear what they would hear if the others were only down, and must then go on saving. What they save stays in their folders and on its devices, which offer it again to the restored cluster.

What can be done is to keep the restored cluster closed until the operator has dealt with them. The cluster's folder outlasts the restore, so `open` refuses while it has a key file,
or `cluster.toml` a node, that is neither in the map nor retired. The cluster file counts because a key may have been moved to its machine. While spaces are closed, `remove-node` retires such a node.
It does not for one that has called with a backup, whose key another folder may have replaced. The test is `a_cluster_is_not_opened_while_a_node_that_was_added…` in `crates/cli/tests/zones_and_cuts`.

**Cost.** `open` takes a change of map that moves nothing, a minute if a node is down. Versions then have sixteen digits.

**Test.** `the_nodes_of_a_lost_map_leave…`, `nodes_of_a_lost_map_that_return…` and, expected to fail, `nodes_of_a_lost_map_that_are_cut_off…` in `crates/node/tests/cluster/recovery/closures.rs`; `folders_that_are_copied_back…` in `crates/cli/tests/restoring`; the planted bug "a new era does not pass the lost maps". `restores/nodes_of_a_lost_map_undo_saved_changes` and `restores/one_node_of_a_lost_map_stops_spaces` in `checks/bugs`.

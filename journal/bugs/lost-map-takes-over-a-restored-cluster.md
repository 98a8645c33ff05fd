# A lost map takes over a restored cluster, and devices keep it

**Found by** a model testing restores.

**Symptom.** Nodes that had been added after the backups came back, and the restored cluster took their map: changes saved since were `not_found`. Devices that knew a lost map never took the restored one.

**Cause.** Maps were compared by version alone, and a restore used the same versions again.

**Fix.** `cluster open` first moves to a version beyond every lost one, and nodes link only on equal maps. See [restoring.md](../restoring.md).

**Left.** Lost nodes that are all three owners of a space under their map serve the devices that reach only them, until they meet the restored nodes.

**Cost.** `open` takes a change of map that moves nothing, a minute if a node is down. Versions then have sixteen digits.

**Test.** `the_nodes_of_a_lost_map_leave…` in `crates/node/tests/cluster/recovery/closures.rs`; `folders_that_are_copied_back…` in `crates/cli/tests/restoring`; the planted bug "a new era does not pass the lost maps".

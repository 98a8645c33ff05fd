# Two nodes restored from before a change of map leave open the spaces that they have shared only since

**Found by** a model testing the operator's tools.

**Symptom.** One of four nodes was removed, and a tablet revoked while a second was down. The other two were restored from before the removal, and started first. Half of the spaces were never closed, and the tablet wrote to them.

**Cause.** The two met under their backups' map, which went into the closure. When they met again under the later map, both losses were known, so it did not.

**Fix.** A map that the closure lacks is news too, for as long as the losses stand. It comes with a loss of its own name, so that no earlier listing or `open` covers it.
Naming each node's loss anew for each map would have passed the number of opened losses that are remembered, in a large cluster.

**Cost.** A change of map that is made while two nodes recover closes what they share under the new map too.

**Test.** `two_restored_nodes_that_first_meet_under_their_backups_map…` in `crates/node/tests/cluster/recovery/closures.rs`.

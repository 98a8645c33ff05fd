# Repeating `space create` after a restore lets a revoked device in

**Found by** a model testing restores.

**Symptom.** A space was made, and a device granted and revoked, after the backup. The operator opened the restored cluster and created the space again. It was never closed, and the device brought its grant back.
The same happened in a cluster whose nodes all began again empty, which no node can tell from a new one.

**Cause.** A lost space closed only if a device was the first to bring its creation. The admin's repeat was the very same change, so the old grant was then an ordinary lost edit.

**Fix.** A creation has the time at which it was made, and `space create` first looks whether the space is there. Every lost grant descends from the lost creation, so a device has to bring that first, and
a creation that a device brings closes the space even if it exists. The creation that `space revoke` makes in a closed cluster has the time 0, and stands in for any other: the operator has then seen to the revocations.

| other option | why not |
|---|---|
| close every space that is created after a restore | each new space would need `cluster open` for ever |
| close whenever a device brings back an edit of the members | every lost grant would need a second `open` |
| the map's era as the creation's time | a cluster that begins again empty has the same era, and so has an old cluster file |

**Cost.** `space create` takes one more round trip. A space that is created again closes once, when its first device returns.

**Test.** `a_lost_space_that_was_created_again…` in `crates/node/tests/cluster/recovery/closures.rs`; `losses/space_create_after_a_restore_lets_a_revoked_device_in` in `checks/bugs`.

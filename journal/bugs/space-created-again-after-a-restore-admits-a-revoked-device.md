# Repeating `space create` after a restore lets a revoked device in (open)

**Found by** a model testing restores.

**Symptom.** A space was made, and a device granted and revoked, after the backup. The operator opened the restored cluster and created the space again. It was never closed, and the device brought its grant back.

**Cause.** A lost space closes only if a device is the first to bring its creation. The admin's repeat is the same change, so the old grant is then an ordinary lost edit.

**Not fixed.** These were weighed by reading the code, and none was built:

| option | why not |
|---|---|
| close every space that is created after a restore | each new space would need `cluster open` for ever |
| close when a lost grant's parent is the creation | if the operator repeats the first grants too, the old grant can hang from those |
| close whenever a device brings back an edit of the members | probably right. But every lost grant would then need a second `open`, and there was no time to test that |

**Test.** `losses/space_create_after_a_restore_lets_a_revoked_device_in` in `checks/bugs`, which is expected to fail.

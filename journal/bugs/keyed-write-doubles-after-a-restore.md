# A keyed write doubles after the folder is restored from a copy

**Found by** a model testing the clients.

**Symptom.** A keyed write was saved. The folder was then restored from an older copy, and synced. A repeat made a second object.

**Cause.** A key was known only by its record, which is in the folder.

**Options.**

| option | why not, or why |
|---|---|
| Derive the whole nonce from the key | A repeat before the sync would sign a second first change, with another time. That is concurrent with all later edits, and wins over them if its id is higher. Tried: 16 of 40 saved edits were undone. A double is better than that |
| The same, with a fixed time | Every keyed object would have a false time |
| Save the keys in the space | Every device would carry every other's keys |
| **Put a tag in the nonce, and keep four bytes of it random** | Chosen. Roots come back in any selection, and nothing changes on the wire |

**Fix.** The tag is a hash of the device's secret key, the write's key and the whole write. When an own root with a tag arrives and is not in the outbox, the device notes it. A key without a record is looked up there.
The first change comes from the object's history, so the repeat is `not_held` until that is here.

Its first nine bytes leave out a batch's earlier writes. A model testing the first fix found that the last write alone, which is how an app learns the id of a repeated batch, made a second object.
A key whose record names a refused write is looked up by its tag too, since that write may have been discarded and made again after the copy. The key was called refused, and a retry then made a second object.

The tag has the payloads in it because nothing else could tell a batch's earlier writes. So a lost key with another payload makes a new object, and does not give `key_reused`. No write is dropped that way.

Discards and refusals are as before, since those objects never come from the cluster. After `leave` and a new join, keys come back just as after a restore.

**Cost.** One hash and one more lookup for each keyed write. Members can guess which objects were made with a key, but not the key. After a restore, a new write is taken for one that has come back with a chance of 2⁻⁶⁴ for each, or 2⁻²⁴ if only its batch's earlier writes differ.

**Tests.** `keys::a_folder_that_is_restored_from_a_copy_knows…` and `nor_does_it_call_a_key_refused…` in `crates/device`.

## A repeat before the first sync

**Symptom.** The same, with the repeat made offline, or just after the opening.

**Cause.** The tags had not come back yet, and the folder did not know that it was a copy.

**Fix.** `tar` and `cp` cannot bring back a file's time of birth. Each space stores that of `store/format`, when it is joined and when all digests have matched. While the file has another, a key that is not known gives `not_held`.
Known keys, and writes without a key, work as before.

**Cost.** A folder that has been copied, or moved to another file system, takes no new key until it has synced once. `import --records` uses keys only to repeat a batch whose answer is lost, so it goes without them meanwhile.

**Left.** A repeat before the first sync still makes a second object if that file has kept its birth: after a snapshot is rolled back, after `rsync` or `cp` over the folder, on a file system that keeps no such times, and in a copy that has not synced since 0.7.0.
So it does in a copy from before the join, which has no birth stored for that space. A copy from just after `device init` has no store, and is like a new device in every byte.
After a rollback the folder is the very one that made the first write, so it gives the same object only if the id follows from the key alone. Its first change is then the same, with a false time, or a second one: the first two options. The only other choice is to refuse all keyed writes offline.
Objects that 0.7.0 made have no tags. A copy also has again what was discarded since, and a retry of the refused list saves that.

**Tests.** `keys::a_folder_that_is_restored_from_a_copy_takes_no_new_key…`. `resuming::records_are_imported_offline…` in `crates/cli`. `a_folder_that_is_rolled_back…` and `…doubles_no_keyed_write_of_0_7_0` are expected to fail.

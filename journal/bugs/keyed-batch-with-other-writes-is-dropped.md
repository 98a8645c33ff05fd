# A keyed batch with other writes is confirmed, and not stored

**Found by** a model testing the clients.

**Symptom.** A batch was sent under a used key, with another first write and the same last one. The answer was 200 with no writes, and nothing was stored.

**Cause.** The key's record had the payload of the last write only.

**Fix.** It also has a hash of the earlier writes: their types or objects, chosen parents, kinds and payloads. If those differ, the batch fails with `key_reused`.
The last write alone still counts as a repeat, since that drops nothing, and is the only way to learn its object's id.

**Cost.** 32 bytes for each key.

**Keys of 0.7.0.** Their records have no such hash. 0.8.0 compared the last write alone, which left the bug for them. Now any batch under such a key fails with `key_reused`, a true repeat too: that names the object, and drops nothing unnoticed.

**Test.** `keys::a_key_stands_for_its_whole_batch` in `crates/device`; `cut_off::a_batch_under_a_key_of_0_7_0…` in `crates/replica`.

# A keyed batch with other writes is confirmed, and not stored

**Found by** a model testing the clients.

**Symptom.** A batch was sent under a used key, with another first write and the same last one. The answer was 200 with no writes, and nothing was stored.

**Cause.** The key's record had the payload of the last write only.

**Fix.** It also has a hash of the earlier writes: their types or objects, chosen parents, kinds and payloads. If those differ, the batch fails with `key_reused`.
The last write alone still counts as a repeat, since that drops nothing, and is the only way to learn its object's id.

**Cost.** 32 bytes for each key.

**Left.** A record of 0.7.0 has no such hash, so for its key only the last write is compared.

**Test.** `keys::a_key_stands_for_its_whole_batch` in `crates/device`.

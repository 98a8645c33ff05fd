# A key takes a tombstone and empty bytes for one payload

**Found by** a model testing the library.

**Symptom.** A key had created a deleted object. A write of empty bytes under it succeeded and gave that object, in place of `key_reused`.

**Cause.** The key's record told only patches from other kinds, and both payloads are empty.

**Fix.** The record has the kind. One that 0.7.0 stored still matches both, since it does not say which it was.

**Test.** `resuming::a_key_tells_a_tombstone_from_empty_bytes` in `crates/device`.

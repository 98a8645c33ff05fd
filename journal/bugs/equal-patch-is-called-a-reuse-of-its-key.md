# An equal patch is called a reuse of its key

**Found by** a model testing as an app.

**Symptom.** A keyed write was repeated with the same fields in another order, and failed with `key_reused`.

**Cause.** The key's record had the hash of the payload's bytes.

**Fix.** It has a hash of the patch's value, in which order, spaces, escapes and the spelling of numbers play no part. The object's id follows from the same hash.
A write is also compared by its bytes, so the records of 0.8.0 match as before, and the record's layout is unchanged.

**Test.** `keys::patches_under_a_key_are_compared_as_values` in `crates/device`.

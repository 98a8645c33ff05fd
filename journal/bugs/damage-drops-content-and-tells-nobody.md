# Damage makes an object pending and tells nobody

**Found by** a model testing the library.

**Symptom.** An object turned pending, with a null value. There was no event, and `changed` did not list it.

**Cause.** The store drops a damaged history by itself, and the replica acted only on its type.

**Fix.** Each such object counts as changed. The store also notes the type in the commit that drops it, so that after a crash or `verify --repair` the whole type is listed.

**Cost.** None.

**Test.** `damage::content_that_damage_drops…` in `crates/replica`.

# A keyed write doubles after the folder is restored from a copy

**Found by** a model testing the clients.

**Symptom.** A keyed write was saved. The folder was then restored from an older copy. A repeat made a second object.

**Cause.** A key was known only by its record, which is in the folder.

**First fix.** The nonce of a keyed object starts with a tag: a hash of the device's secret key, the write's key and the whole write. When an own root with a tag arrives and is not in the outbox, the device notes it,
and a key without a record is looked up there. The tag's first nine bytes leave out a batch's earlier writes, since the last write alone is how an app learns the id of a repeated batch.
A key whose record names a refused write is looked up by its tag too, since that write may have been discarded and made again after the copy.

That helped only after a sync. Before one, a folder with a new time of birth took no new key, and any other copy still doubled the write.

**Second fix.** All of a keyed write's ids follow from it, and replay [knows a repeat](../repeated-writes.md). The guessing at copies is gone. The tags stay: they spare a repeat that is known, and find the objects of 0.8.0.

**Left.** Objects that 0.7.0 made have no tags, and those of 0.8.0 have four random bytes. The guarantees state that as an assumption.

**Tests.** `keys` in `crates/device`; `repeats` in `crates/sim`.

# Half of a keyed batch has no effect once its key has expired

**Found by** a model testing writes, and one following up leads on retention.

**Symptom.** A keyed batch edited a van and made a check, which later expired. The same batch was then answered as new, but its edit did nothing.
And once `keep` was longer, the repeat of an expired write was saved again, although its key ended in a time.

**Cause.** A key's record goes with its object, but the operation ids of the batch's other changes stay. The time in a key was checked only through the period that it chose, which moves with `keep`.

**Fix.** If the last object's type has retention, the device first looks for the batch's operations in the other objects. A twin gives the time of the first write, as does a time in the key.
If that is before the cutoff, the write fails with `invalid`. If a twin's time is in another period, whose object is not here, it fails with `not_held`.

**Rejected.** New operation ids for the second batch: a late repeat would then undo edits. Searching the history under the replica's lock: a sensor's writes would get slower with every edit.
The checkpoints of values have the operations already, so the history is read only once a twin is known to be in it.

**Cost.** Such a batch reads the value of each object that it edits. That was not measured.

**Tests.** `repeats::expired_keys` in `crates/sim`.

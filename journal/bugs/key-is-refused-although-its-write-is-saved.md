# A key is called refused although its write is saved

**Found by** a model testing keyed writes on real processes, before any release had it.

**Symptom.** A restored folder repeated a saved write while it was only a reader, so the repeat was refused. The key then answered `refused`, and after a discard it gave the discarded change for good.

**Cause.** The key's record named the repeat. The object's tag was not noted when its root came, since the outbox had that object. And a discarded write was taken to have left no object.

**Fix.** If the record's change is refused or discarded, the answer is the first change that the device holds of that object.

**Test.** `repeats::a_key_whose_repeat_was_refused_gives_the_saved_original` in `crates/sim`.

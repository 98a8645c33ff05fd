# An erased object stayed in what 0.8.0 had queued or refused

**Found by** a model testing upgrades.

**Symptom.** A tablet had a write to an object at its upgrade. After the object's erasure, the write was still in a run of the metadata, in clear.

**Cause.** Releases up to 0.8.0 kept the outbox's records in the metadata, where only a merge removes a value. Wiping the outbox cleared only its own files.

**Fix.** Wiping the outbox ends with a merge, unless the metadata has a note that it holds no such record. A new store's first commit has that note. Any other gets it from a merge whose round found none in use.
The note says "clean" and not "upgraded", because 0.9.0 has upgraded stores without noting it.

**Cost.** One merge of the metadata at the first erasure after the upgrade, and one for each round while an earlier release's write is still queued or refused.

**Second fix.** What 0.9.0 had already failed to wipe stayed until the next erasure or merge. Now a device that has ever had an erasure, and lacks the note, plans that wipe when it opens. It needs no new record, since the merge leaves the note.
While a write of 0.8.0 or earlier is still queued or refused there, each opening costs one merge.

**Tests.** `erasure::a_write_that_0_9_0_has_failed_to_wipe…` in the simulator, `what_an_earlier_format_has_left…` in `crates/store`, and the two cases `an_erased_object_stays_…` of a device in `upgrading`.

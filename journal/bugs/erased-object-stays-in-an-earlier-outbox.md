# An erased object stayed in what 0.8.0 had queued or refused

**Found by** a model testing upgrades.

**Symptom.** A tablet had a write to an object at its upgrade. After the object's erasure, the write was still in a run of the metadata, in clear.

**Cause.** Releases up to 0.8.0 kept the outbox's records in the metadata, where only a merge removes a value. Wiping the outbox cleared only its own files.

**Fix.** Wiping the outbox ends with a merge, unless the metadata has a note that it holds no such record. A new store's first commit has that note. Any other gets it from a merge whose round found none in use.
The note says "clean" and not "upgraded", because 0.9.0 has upgraded stores without noting it.

**Cost.** One merge of the metadata at the first erasure after the upgrade, and one for each round while an earlier release's write is still queued or refused.

**Left.** What 0.9.0 has already failed to wipe goes with the next erasure or merge, and not at the upgrade.

**Test.** `what_an_earlier_format_has_left…` in `crates/store`, and the two cases `an_erased_object_stays_…` of a device in `upgrading`.

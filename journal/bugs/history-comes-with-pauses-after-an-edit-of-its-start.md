# A history comes with pauses to a device that has edited its start

**Found by** the simulator's repeats from restored folders, where one tablet was not in step within 60 s.

**Symptom.** A device held an old version of an object with many photos, and a saved edit on top of that. It got about 60 kB of the rest every 8 s.

**Cause.** A node may answer such a pull with no changes, and only say where to go on. The device dropped that advice if it had noted a change of the tree that it could not store.
That note was left from an earlier part, so it saw no progress, and waited for the next sweep.

**Fix.** The note counts only for an answer that has changes.

**Tests.** `values::a_long_history_with_photos_comes_without_pauses…` in `crates/replica`; `repeats::nor_in_a_history_that_is_long…` in `crates/sim`.

# Erased content outlasts an expiry, or the leaving of its space

**Found by** a model testing real processes, before any release had erasure. **Fixed** for the store and tables, and **open** for the refused list.

**Symptom.** A connected device kept an erased object's text in its commit log, its outbox's files and their spares. It had either left the space before the erasure, or been away until the object's period had expired.

**Cause.** Only a purge began a round of wiping, and neither device ever gets one: a purge expires with its period.

**Fix.** Dropping a period or its changes in the outbox, or leaving a space, begins a round too. That costs a flush.
Dropping a period of which the device may have kept content also counts as an erasure for SQLite's files, which are then copied or made again.
That is paid four times in each `keep`, erasure or not, and even if the type has no table. [An erasure](../erasure.md) took 1.3 s to leave 128 MB of tables.
Doing it only after an absence would be cheaper, but nothing makes sure that a connected device gets a purge before the cutoff that follows it.

**What is left.** An unsaved write to such an object goes to the refused list as expired, where it stays until the app discards it.

**Test.** `erasing::a_device_keeps_no_content…`, `erasing::a_device_keeps_nothing…` and `erasing::a_table_keeps_nothing…` in the command line's tests. The refused list has none.

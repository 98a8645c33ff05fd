# Erased content outlasts an expiry, or the leaving of its space

**Found by** a model testing real processes, before any release had erasure. **Fixed** for the store, and **open** for tables and the refused list.

**Symptom.** A connected device kept an erased object's text in its commit log, its outbox's files and their spares. It had either left the space before the erasure, or been away until the object's period had expired.

**Cause.** Only a purge began a round of wiping, and neither device ever gets one: a purge expires with its period.

**Fix.** Dropping a period or its changes in the outbox, or leaving a space, begins a round too. That costs a flush.

**What is left.** SQLite's files keep expired rows until the next query, and their bytes until the pages are used again. An erasure has the database copied or made again, which is too dear for every period of a large table.
And an unsaved write to such an object goes to the refused list as expired, where it stays until the app discards it.

**Test.** `erasing::a_device_keeps_no_content…` and `erasing::a_device_keeps_nothing…` in the command line's tests. `erasing::a_table_keeps_nothing…` is expected to fail.

# A restore to a time says that it undoes an erasure, and the object stays erased

**Symptom.** `--undo-erasure` named an object whose erasure the backup already had at that time. The command said "this undoes the erasure", and exited with 0.
And a second `--until` into the same cluster, without the option, erased the objects that the first had brought back.

**Cause.** The option only changed the journal, and nothing looked at the outcome. A restore to a time also undoes the journal's later entries, the first restore's among them.

**Fix.** The restore asks the cluster for the named objects at its end, and fails if any is erased or lacking. It keeps what an earlier restore has brought back into that same cluster.

**Cost.** Up to two more searches for those objects.

**Test.** `timelines::a_restore_to_a_time_erases_nothing…` in `crates/cli`.

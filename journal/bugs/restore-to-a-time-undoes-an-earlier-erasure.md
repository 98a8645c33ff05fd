# `restore --until` undoes an earlier erasure by a space's own admin

**Found by** a model testing the journal.

**Symptom.** A space's admin erased an object. A restore to a later time, but before the next `cluster repair`, brought it back.

**Cause.** A purge bears no time, so that its id follows from its object. The journal's copy had the time of the run that made it.

**Fix.** Each node remembers when it has learnt of its last 16,384 erasures and deletions of spaces. `cluster repair` asks the owners, and goes by the greatest age, since one that was away has learnt late.
They tell ages by their timers, so no node's clock counts, and a delay can only make the time later.

**Wrong guess.** We had written that this needs a time in the logs, and so a new format. But the time only has to last until the next `repair`, and any of three owners can keep it.

| option | why not |
|---|---|
| an edit of the members with each erasure | every tablet would hold one for each command, for good |
| count the copy from the run before | the operator could not undo a mistake that was made just after it |

**Cost.** Up to about 1.5 MB of a node's memory.

**What is left.** If all three owners restart before the next `repair`, run 0.9.0, or see more erasures than that, the copy has the time of the run. The restore then lists it as undone.

**Test.** `timelines::a_restore_to_a_time_undoes_only…` in `crates/cli`, and the case `a_restore_to_a_time_after_a_space_admins_erasure_undoes_it`.

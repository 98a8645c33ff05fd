# `restore --until` undoes an earlier erasure by a space's own admin

**Symptom.** A space's admin erased an object. A restore to a later time, but before the next `cluster repair`, brought it back.

**Cause.** A purge bears no time, so that its id follows from its object. The journal's copy had the time of the run that made it.

**A first fix, now deleted.** In 0.10.0 each node remembered in memory when it had learnt of its last 16,384 erasures, and `cluster repair` asked the owners. That failed whenever all three restarted before the run.

**Fix.** No erasure is dated any more. `--until` undoes only those that `--undo-erasure` names, by object or by the number of their file in the journal, and it lists the others that may be later.
Each such restore starts afresh, so what an earlier one has named is erased again unless it is named again. The entries of 0.10.0 keep their meaning, since they lack the new field.
The copy of a space's deletion now has the time that the admin key has signed in it.

| option | why not |
|---|---|
| store the times on the nodes | one more record, which a refill or a move would still lose |
| an edit of the members with each erasure | every tablet would hold one for each command, for good |
| undo by time those erasures that the folder made itself | two rules for one flag, and the operator's clock would decide whether personal data comes back |

**Cost.** One more option in a rare command. Nodes save up to 1.5 MB of memory.

**Tests.** `timelines::it_does_so_although_all_owners_restart_before_the_repair` in `crates/cli`, which was expected to fail, and `a_restore_to_a_time_undoes_only_the_erasures_that_are_named` in `crates/backup`.

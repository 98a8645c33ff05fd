# A restore undoes a revocation or an erasure by a space's own admin

**Found by** a model that played suspected faults on real processes of 0.9.0. A reviewer found the missing journal by reading.

**Symptom.** After a restore from an earlier backup, a revoked device read and saved again, and a new device read an erased name. From a machine with only the key and the map, a restore repeated nothing at all, and did not say so.

**Cause.** Only commands with the cluster's key wrote the journal, and a missing journal read as an empty one.

**Fix.** `cluster repair` copies the cluster's revocations, lesser roles, deletions and rules into the journal. At first it left out rules and deleted spaces, and a tester lost ten objects to a rule that had been lifted from another folder. Copying at each backup would miss those after the last run, which are the ones at risk.

A copy may be older than an entry that a command writes at the same time. So it takes only the file number after the last that was read, and is dropped if that is taken. With that, a copy is an ordinary entry, which 0.9.0 reads too.

`cluster init` makes a first entry, and `open` refuses without a journal. At first that also stopped every upgraded cluster that had never revoked anything. So a folder of an earlier release passes if it has the first node's key.
The file `journal.begun` ends that. At first only the first entry wrote it, so a model testing the operator's tools found none beside a journal that 0.9.0 had begun. Now any entry and any `repair` does (`upgraded_journals/…`).

**Cost.** Each run makes two or three connections for each space, and reads a space's edits of members if they have changed. What a space's admin has done since the last run still comes back only from devices.

**Test.** `journal::what_a_spaces_own_admin_has_revoked…` and `journal::a_missing_journal_does_not_pass_for_an_empty_one` in `crates/cli`.

# A restore to a time makes the journal forget too much

**Found by** a model that followed up leads on real processes of 0.9.0.

**Symptom.** `restore --until` in a live cluster changed nothing there, but took a longer `keep` out of the journal, so 20 objects expired after the next restore. A second `--until` brought back what had been erased or deleted before its time.

**Cause.** Three kinds of entry undid deletions, each in its own way and for good. A repeat was also written with the time of the repeat, so it looked later than it was.

**Fix.** One entry says that a space was restored to a time. It undoes all that is later, and that includes earlier restores to a time. The command refuses if the cluster still has anything that it would undo. Repeated deletions get no entry, and repeated rules keep their first time.

That mended the journal, but not the cluster. A tablet that had heard of the undone rule or cutoff brought it back, and deleted all that had been saved since. No node can tell that from the return of a lost edit. So `--until` works only in a separate cluster, which those tablets ignore.

**What is left.** A purge has no time. So an erasure by a space's own admin counts from when `cluster repair` copied it, and a restore to a time in between undoes it. Dating it at the run before would make a mistaken erasure impossible to undo after a pause of the timer.

**Cost.** The only way back from a deletion is to export and import, which loses histories and the ids of unnamed objects. Commands of 0.9.0 cannot read the separate cluster's journal.

**Test.** `erasing::only_a_separate_cluster…` and `erasing::records_and_files_of_a_deleted_space…` in `crates/cli`; `a_restore_to_a_time_undoes…` and `a_deletion_that_was_repeated…` in `crates/backup`, and the three cases of `leads.py` that restore to a time.

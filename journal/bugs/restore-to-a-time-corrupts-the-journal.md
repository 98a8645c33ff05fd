# A restore to a time makes the journal forget too much

**Found by** a model that followed up leads on real processes of 0.9.0.

**Symptom.** `restore --until` in a live cluster changed nothing there, but took a longer `keep` out of the journal, so 20 objects expired after the next restore. A second `--until` brought back what had been erased or deleted before its time.

**Cause.** Three kinds of entry undid deletions, each in its own way and for good. A repeat was also written with the time of the repeat, so it looked later than it was.

**Fix.** One entry says that a space was restored to a time. It undoes all that is later, and that includes earlier restores to a time. The command refuses if the cluster still has anything that it would undo. Repeated deletions get no entry, and repeated rules keep their first time.

**Cost.** Commands of 0.9.0 cannot read a journal that has the new entry.

**Test.** `a_restore_to_a_time_undoes…` and `a_deletion_that_was_repeated…` in `crates/backup`, and the three cases of `leads.py` that restore to a time.

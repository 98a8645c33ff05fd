# Disks that are rolled back undo what the journal has

**Found by** a model that played suspected faults on real processes of 0.9.0.

**Symptom.** Three disks went back to snapshots, and started without `--recover`. A revoked device got in, and an erased object was served. All timers succeeded, and `status` said healthy.

**Cause.** Nodes cannot tell that from a restart. The journal could, but only `restore` and `open` read it, and only for closed spaces.

**Fix.** `status` and `repair` compare the open spaces with the journal, and `expire` does so for rules. `repair` repeats lost revocations and limits. It deletes nothing, since devices may have saved since, and an entry may be a drill's. `open` repeats erasures and rules once they have been shown.

In an open space a lost limit counts only if a device exceeds it. 0.9.0 had left the others unrepeated at each restore, and they would have looked like a rollback after the upgrade.

**Cost.** `status` makes a connection or more for each space that has entries. A revoked device still gets in until the next `repair`, and a rollback that loses no entry goes unnoticed.

**Test.** `journal::an_open_space_that_has_lost_entries…` in `crates/cli`. The cases `rolled_back_disks_…` use real snapshots.

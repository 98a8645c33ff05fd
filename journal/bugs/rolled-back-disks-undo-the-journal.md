# Disks that are rolled back undo what the journal has

**Found by** a model that played suspected faults on real processes of 0.9.0.

**Symptom.** Three disks went back to snapshots, and started without `--recover`. A revoked device got in, and an erased object was served. All timers succeeded, and `status` said healthy.

**Cause.** Nodes cannot tell that from a restart. The journal could, but only `restore` and `open` read it, and only for closed spaces.

**Fix.** `status` and `repair` compare the open spaces with the journal, and `expire` does so for rules. `repair` repeats lost revocations and limits. It deletes nothing, since devices may have saved since, and an entry may be a drill's. `open` repeats erasures and rules once they have been shown.

Our first version counted a lost limit only if the device exceeded it, since 0.9.0 had left the others unrepeated at each restore. Testers broke that in both directions. A lost demotion that nothing exceeded yet was overwritten by a copy, and the tablet then brought back its admin's grant. And a stale entry of 0.9.0 demoted a writer that had been enrolled anew. Now every lost limit is capped at once, but for grants by 0.9.0, which the first `repair` replaces with copies.

**Cost.** `status` makes a connection or more for each space that has entries. A revoked device still gets in until the next `repair`.

**A rollback that loses no entry** still went unnoticed. So `repair` keeps in `journal/.logs.json` how far each node's log has got, in each of its last boots. If two owners of an open space have gone back from that, and one of them has noted no loss since, it fails until `cluster open`.
At first that took all three, noticed or not. A tester then hid a rollback behind an owner that had been down, and raised a false alarm by putting the three back in turn.
Then it took two that had not noticed. But with snapshots that are seconds apart, one owner notices, and catches up from the other. And the note was dropped whenever the era differed, though a lower era is itself a rollback. A model testing the fix found both (`hidden_rollbacks`). The mend then forgot an owner that had noticed, if a run came before the next owner was up (`forgotten_rollbacks`).
It closes nothing, since it runs unattended. A rollback to a time after its last run is still not seen.

**Test.** `journal::an_open_space_that_has_lost_entries…` and `timelines::a_repair_notices…` in `crates/cli`. The cases `rolled_back_disks_…` use real snapshots.

# A damaged full backup replaces the sound runs before it

**Found by** a model testing real processes, before any release had backups. **Fixed.**

**Symptom.** After `cluster backup --full`, one byte of the new pack was flipped. Once the undo time had passed, a later run deleted the earlier packs and exited 0. A restore then brought back none of 300 objects.

**Cause.** Pruning compared only the membership edits of the two. It never read the changes that it relied on.

**Fix.** It reads all later blocks of a space first. If one is damaged, the earlier runs stay, and the next run is a full one.

**Test.** `backups::a_full_run_that_has_gone_bad…` in the simulator.

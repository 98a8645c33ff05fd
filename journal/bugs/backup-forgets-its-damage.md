# A backup forgets its damage before it has made up for it

**Found by** a model testing real processes, before any release had backups. **Fixed.**

**Symptom.** A pack was one byte short, and a run met a rebuilt, empty cluster. Or a deletion was pruned from a pack with a damaged block of another space. Afterwards `verify` said "sound", and a restore exited 0 without hundreds of objects.

**Cause.** Both took the damage out of the backup at once, and counted on a full run that had yet to come, from a cluster that might lack the changes.

**Fix.** A lost pack stays listed until runs of its own era have taken every space again. Pruning copies a damaged block as it is, unless its space is deleted, and fails if it cannot read it. The block goes with its run, once a full one has replaced that.

**Test.** `backups::a_pack_that_is_cut_short…` and `backups::pruning_a_deletion_hides…` in the simulator.

# A pack from before a restore is never made up for

**Found by** a model testing real processes, before any release had backups.

**Symptom.** Once such a pack was lost, `verify` failed for good, and advised a full run that did not help.

**Cause.** A restored cluster may lack what an earlier era's pack had, so no later run counted as replacing it. For the same reason each restore doubled the backup for good.

**Fix.** After a full run, the backup looks for the heads of the other eras among the changes of this one. A pack whose spaces have them all counts as of this era from then on.

A pack that is lost before that, or has changes that the cluster lacks, is a real loss. `verify` still fails then, and now says why, and to back up to a new folder. Making it a note would bring back [a restore that exits 0 without hundreds of objects](backup-forgets-its-damage.md).

**Test.** `backups::a_pack_from_before_a_restore…` in the simulator.

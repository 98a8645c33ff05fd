# A backup prunes its only copy after the cluster has lost data

**Found by** a model testing backups on real processes, and one reviewing its fixes, in 0.9.0. **Fixed.**

**Symptom.** 20 of 20 objects left the backup as "there twice", and every command exited with 0. It took all disks lost under the first map, or a
disaster during a full run, or disks that were rolled back. A cluster that had lost every space "backed up 0 spaces".

**Cause.** Pruning inferred from epochs and members that a full run had everything. A run looked only at the cluster's list of spaces.

**Fix.** [Ids are compared](../pruning-on-proof.md); that page has the options and costs. A run fails for each live space that the cluster lacks. A
failed read is no longer taken for damage, and stops the removal.

**Tests.** `backups::losses` in the simulator, and the cases `…takes_the_backup_with_it`, `…disaster_cut_short`, `backup_gives_up_its_only_copy…` and
`…lost_every_space…`.

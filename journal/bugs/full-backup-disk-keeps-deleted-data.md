# A backup on a full disk keeps deleted data

**Found by** a model testing backups on real processes, in 0.9.0. **Fixed.**

**Symptom.** Every run failed, and 30 deleted photos stayed, which had three quarters of the disk.

**Cause.** Pruning came only after a run that had succeeded, and wrote packs before it removed payloads.

**Fix.** A run that finds no room prunes and tries again, and payloads go first. That alone would not help a deletion that is made when the disk is
already full, since no run would commit it. So payloads leave some room, and a run goes on with its changes without them.

**Wrong guess.** That first fix took payloads for all that can fill a disk. A second tester filled it with small changes, and no run committed the
deletion. So changes leave that room too, and a run that finds none makes a pass that keeps only new members and purges, and moves no cut.

**Cost.** Up to 64 MiB stay free, and while the disk is full each run receives its whole backlog.

**Another program can take that room.** There was then none for a new catalog, and nothing was freed. So a backup holds a file
as large as its largest pack and two catalogs, which it gives up for the time of such a pruning.

**Tests.** `backups::a_backup_whose_disk_is_full…` and `…full_of_small_changes…`, and the cases `…never_gives_up_deleted_data` and in `full_backups.py`.

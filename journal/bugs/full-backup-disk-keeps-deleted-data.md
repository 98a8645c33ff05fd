# A backup on a full disk keeps deleted data

**Found by** a model testing backups on real processes, in 0.9.0. **Fixed.**

**Symptom.** Every run failed, and 30 deleted photos stayed, which had three quarters of the disk.

**Cause.** Pruning came only after a run that had succeeded, and wrote packs before it removed payloads.

**Fix.** A run that finds no room prunes and tries again, and payloads go first. That alone would not help a deletion that is made when the disk is
already full, since no run would commit it. So payloads leave some room, and a run goes on with its changes without them.

**Cost.** Up to 64 MiB stay free. **Left:** if packs or another program fill the disk to its last byte, and no payload is due, there is no room for a
new catalog.

**Tests.** `backups::a_backup_whose_disk_is_full…`, and the case `…never_gives_up_deleted_data`.

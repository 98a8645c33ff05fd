# A power cut brings back a backup's half-written spare

**Found by** the simulator, in seeds 10017174, 10023638 and 10024662.

**Symptom.** After a run that ended well, the check of the backup says "spares/00000002 is damaged".

**Traced.** The backup's disk loses power in the middle of one run. The next run ends well, and the disk loses power just after it. Only that spare is reported, and no pack.

**Cause, by reading.** The first run left a torn spare. The second used the same number for a pack with no members or purges, which has no spare. `spares::store` then removes the old file, but does not sync its folder, so the power cut brings it back.
A restore reads a spare only if its pack is damaged, and passes over one that is damaged itself. So nothing is lost.

**Fix.** The folder is synced after the removal too. That costs one fsync for each pack without a spare.

**Test.** `seeds::a_backup_is_sound_after_a_killed_run_and_a_power_cut` plays the first seed, which failed before. Nobody else has tried the fix.

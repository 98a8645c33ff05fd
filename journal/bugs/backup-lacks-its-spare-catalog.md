# A backup lacks its spare catalog

**Found by** the simulator, before any release had backups.

**Symptom.** `verify` called a backup damaged after runs that were only killed.

**Cause.** The first run was killed between the catalog's two copies, which `verify` allows for. The second was killed at the same place of its first commit, so the backup had packs and one catalog.

**Fix.** A run writes any copy that is lacking before it begins.

**Test.** `backups::a_backup_is_sound_wherever_its_first_two_runs_are_killed` in the simulator.

# A refused cutoff is reported as saved work that can be restored

**Found by** testing devices' reports, before their release. **Fixed.**

**Symptom.** After a restore, each tablet that held a cutoff which the cluster refused had a `refused_after_restore` of 1. The operator was told to restore from
all their folders, which could not end the warning, since that takes no edits of the members. Also, `cluster devices` said that a revoked tablet had never been in step.

**Cause.** The count included both lanes of lost changes. The time came only from the spaces that a device is still in.

**Fix.** Only changes of objects count. The cutoff stays among the refused changes. A device that has joined none of its spaces goes by its former ones.

**Cost.** None.

**Tests.** `a_tablet_gives_up_a_lost_cutoff…` in the simulator, and the command's test of a revoked tablet's report.

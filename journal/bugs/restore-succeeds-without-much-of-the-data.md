# A restore succeeds without much of the data

**Found by** a model testing backups on real processes, in 0.9.0. **Fixed.**

**Symptom.** It exited with 0 without 210 of 400 objects from a node's folder whose log was cut short, and without 20 of 21 for a time before a lost
pack was made up for.

**Cause.** The log was read as it lay, and only damage inside it counted. The lost pack was forgotten, although `--until` leaves out the run that
stands in for it.

**Fix.** The log's length is checked against the ledger, the birthmark and the index, as at a node's start. Forgetting a pack moves the earliest time
that the backup has whole, and a restore to an earlier one fails, where it warned. A payload that cannot be read for want of rights or descriptors now
stops a restore, rather than count as absent; that has no test.

**Cost.** That time is one for all spaces, so a restore can fail although its own space is whole. It still restores all that is there.

**Tests.** `backups::damage::a_restore_…`, and the cases `…log_is_cut_short…` and `…lost_pack_had`.

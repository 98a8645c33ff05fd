# After a restore, one dropped connection locks a tablet out

**Found by** a model testing the operator's tools.

**Symptom.** The tablet said that it was revoked, and its saved work stayed lost until its process was restarted.

**Cause.** It offered its membership once for each process, whether or not that arrived.

**Fix.** It does so until a node has decided on it.

**Test.** `a_tablet_whose_appeal_is_cut_off…` in the simulator's `recovery/members.rs`.

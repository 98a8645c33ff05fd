# `revoke --when-drained` does not wait for work that a restore has lost

**Found by** a model that tested 0.11.0 on real processes. **Open.**

**Symptom.** A tablet returned to a restored cluster while the command waited, with ten saved photos that the backup lacked. It was revoked at once, and all ten were refused.
`cluster status` named it, and a reinstatement with a retry saved them. A tablet that had connected before the command began lost one photo of 25 in this way.

**Cause.** A tablet's first report comes with its subscription, before it has compared anything, and so counts nothing. The changes that it then brings back are told of only after 10 s.
Those that were still in its outbox as saved are offered again without ever counting as unsaved.

**A cure, not built.** The report should say whether the tablet has been in step since it connected, which is a change to the wire format. Waiting 12 s more for each tablet would cover only spaces that compare quickly.

**Test.** The case `a_tablet_that_returns_to_a_restored_cluster_counts_as_drained`, which is expected to fail.

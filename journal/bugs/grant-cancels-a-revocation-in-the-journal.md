# A plain grant cancels a revocation in the journal

**Found by** a model testing the operator's commands on real processes of 0.9.0.

**Symptom.** After folders were put back, the operator granted an old list again, as the manual says. It named a stolen tablet, which was a writer after `open`. A slow grant that overlapped a revocation did the same at the next restore.

**Cause.** A device's last entry counted, and a plain grant looked like a reinstatement. The grant's own check saw only the restored members.

**Fix.** An entry says whether it is a plain grant, which ends no revocation. `space grant` also refuses a device whose revocation is in the journal alone. Entries of 0.9.0 do not say which they were, and count as they did.

**Cost.** Each grant with the cluster's key reads the journal, and fails if that is damaged.

**Test.** `only_a_reinstatement_ends_a_revocation` in `crates/backup`, and the case `an_old_list_that_is_granted_before_open_undoes_a_revocation`.

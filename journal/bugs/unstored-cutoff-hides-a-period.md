# A cutoff that was never stored hides its period

**Found by** a run on real processes, with writes that fail with EIO.

**Symptom.** A tablet says that it is in step, and its `sync` succeeds. It has another digest than all nodes, and lacks a selected object. A restart mends it.

**Cause.** The tablet heard a cutoff, and its commit failed. Reading the store again only added to the members in memory, so the cutoff stayed. A restore then lost it. The tablet passed over all frames of that period, and had no stored cutoff to bring back.

**Fix.** After a failed commit the members are read afresh, as at a restart. **Cost.** None: the whole membership was read again before, too.

**Tests.** `retention::a_cutoff_that_a_tablet_could_not_store_hides_nothing…`, and `stranded_edits/in_step_with_a_wrong_digest_after_a_failed_commit` on real processes.

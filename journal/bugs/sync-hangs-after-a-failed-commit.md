# A sync hangs if the commit that ends it fails

**Found by** a review. It was not seen on a real device: sweeps of a quota and of failing reads over a sync's last steps missed that one commit.

**Symptom.** The call would wait until its time-out, though the space was in step.

**Cause.** A sync was forgotten when its event was queued, and a failed commit drops the queued events.

**Fix.** It is forgotten only once the commit has succeeded. After a failure all syncs also work out again what content they are owed, since some may have been rolled back.

**Test.** `syncs::tests::a_sync_whose_end_is_in_a_failed_commit_ends_in_a_later_one` in `crates/replica`, which fails the commit by hand, for a sync that is denied.

# A tablet's fast clock makes a restore skip an expiry, or refuse a deleted space

**Found by** a model testing the fixes to restores.

**Symptom.** A tablet whose clock was an hour ahead wrote once. After a restore from a node's folder of before the expiry, the expired readings were back, and nothing was said.

**Cause.** Only the times in its changes showed whether a folder had gone on without a deletion.

**Fix.** The journal [knows how far the logs had got](../dating-by-logs.md). A cutoff that is not repeated is now named.
With that proof at hand, the times of a folder that lacks it can also count against another source's cutoff. That had deleted newer objects when folders from before and after a rollback were restored together.

**Test.** `timelines::a_fast_clock…` and `a_folder_with_a_lost_cutoff…` in `crates/cli`, and the case `restore_revives_expired_objects_if_a_tablets_clock_was_ahead`.

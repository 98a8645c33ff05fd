# A revoked tablet lists a saved batch as refused

**Found by** seed 64069. **Open.**

**Cause.** A tablet offers a saved batch again if it reconnects before the feed has shown it. If a part has since died, a member is told `Gone`, but a former member `NotPermitted` (`verdict_on_dead`).
The tablet then takes back the live changes too. Erasure takes the same path in the code, but only expiry has been seen.

**A fix that failed.** The tablet ignored that refusal for a batch that it knew to be saved, unless its map showed a restore. That mended this case.
But a revoked tablet then went on calling a batch saved that a restore had really lost, which is worse. `a_saved_batch_that_a_restore_has_lost_is_refused…` guards against that.

**Next.** Only the node can tell the two apart. It could judge a former member's offer by its live changes alone.

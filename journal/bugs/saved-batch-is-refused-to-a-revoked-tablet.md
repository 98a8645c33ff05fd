# A revoked tablet lists a saved batch as refused

**Found by** seed 64069. A model that checked a record of clients' requests later showed it in plain use, after the app had been told "saved". **Fixed.**

**Cause.** A tablet offers a saved batch again if it reconnects before the feed has shown it. If a part had since been erased or expired, a member was told `Gone`, but a former member `NotPermitted`.
The tablet then took back the live changes too.

**Fix.** The node calls a former member's batch saved if it has live changes, and holds all of those.
With none it cannot tell, since a new edit of an erased object looks the same. So it says `Gone` if the offer says that it was saved before, and the tablet then keeps the batch as saved. Otherwise it refuses.

**A fix that failed.** The tablet ignored that refusal for a batch that it knew to be saved, unless its map showed a restore. That mended this case.
But a revoked tablet then went on calling a batch saved that a restore had really lost, which is worse. `a_saved_batch_that_a_restore_has_lost_is_refused…` guards against that.

**Cost.** A revoked tablet of 0.9.0 keeps offering a batch that is all dead, after each pause.

**Test.** `revoked::a_batch_with_a_dead_change…` in the node, `a_saved_batch_is_not_refused_after_a_part_or_all…` in the simulator, and the cases `a_write_that_was_confirmed_as_saved…` and `a_revoked_thrifty_tablet…`.

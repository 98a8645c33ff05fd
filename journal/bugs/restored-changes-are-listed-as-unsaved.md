# After a restore, changes that the cluster has are listed as unsaved

**Found by** a model that checked a record of clients' requests.

**Symptom.** An object had a large payload and 200 later changes in the backup, and lost one more to the restore. A reader listed all of them as unsaved for a second.

**Cause.** The whole history goes to the outbox, and what the cluster's heads cover leaves it at once. But a change with a large payload waits for a verdict, and nothing leaves before its parent.

**Fix.** Such small changes are marked as saved when the heads cover them, although they stay. The one with the payload stays listed until its verdict, since the backup may lack the payload and this device may have the only copy.

**Not chosen.** Listing only the device's own writes: `leave` and `in_step` would then be held up by changes that nothing shows.

**Left.** If the restored object has been edited already, its heads are not in the held history, and all of that is listed until the verdicts or the pull.

**Test.** `reads::heads::what_a_restored_cluster_shows_is_not_unsaved…` in `crates/replica`.

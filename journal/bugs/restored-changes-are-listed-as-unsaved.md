# After a restore, changes that the cluster has are listed as unsaved

**Found by** a model that checked a record of clients' requests.

**Symptom.** An object had a large payload and 200 later changes in the backup, and lost one more to the restore. A reader listed all of them as unsaved for a second.

**Cause.** The whole history goes to the outbox, and what the cluster's heads cover leaves it at once. But a change with a large payload waits for a verdict, and nothing leaves before its parent.

**Fix.** Such small changes are marked as saved when the heads cover them, although they stay. The one with the payload stays listed until its verdict, since the backup may lack the payload and this device may have the only copy.

**Not chosen.** Listing only the device's own writes: `leave` and `in_step` would then be held up by changes that nothing shows.

**Test.** `reads::heads::what_a_restored_cluster_shows_is_not_unsaved…` in `crates/replica`.

## If the restored object has been edited

**Symptom.** One change of 52 was lost, and all 52 were listed until their verdicts.

**Cause.** The new head is not in the held history, so nothing showed how much of that it covers.

**Fix.** Once the node has said that it lacks a held head, the device walks back from there and asks about each change, until it meets those that the heads cover. It asks about 16 at first, and then about as many again as have turned out lost.

**Cost.** One more round trip for each 1,024 objects that have lost changes, and a further one for each doubling of the loss beyond 16. The question takes 32 bytes for a change. What the cluster has is no longer offered.

**Elsewhere.** A pull can show a loss too, and then the whole history is listed. But after a restore the heads come first, and are doubted. So that takes a cluster that has gone back without a new era, as when [all nodes are rolled back](snapshot-copied-back-is-taken-for-a-restart.md) without `--recover`.

**Test.** `reads::heads::nor_is_it_if_the_restored_object_has_been_edited`.

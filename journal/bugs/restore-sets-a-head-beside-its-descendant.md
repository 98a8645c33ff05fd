# After a restore, an object shows a head beside its own descendant

**Found by** a model that checked a record of clients' requests, and then by the simulator's seeds. **Fixed** in 0.9.0.

**Symptom.** The backup has H. P follows H, and is lost by the restore. A device had written E on P, and narrowed before E was saved. Its heads were then H and E, until P came back or E was refused after 20 s.

**Cause.** Shown heads are the known heads with the outbox laid over them, which replaces a change's parents by the change. That is right only if the known heads cover each parent that is not queued. A restore breaks that, and only P shows that E follows H. A device that still holds P offers it again, and its heads are right.

**Why the device cannot work it out.** Let the cluster's head be X, written on H after the restore. Then X and E are both true heads. The device is told the same in both cases: a head that it has no record of, and that the node lacks P. Neither it nor the node has P's parents.

| option | what stands against it |
|---|---|
| Show E alone while the node lacks its parent | It hides X, so an edit of another device goes unseen |
| Show the node's heads alone, and keep E queued | It hides an unsaved write, and tells nobody |
| **List E at once** (chosen) | Apps are told of a listing that mostly does not last, since another device brings P back. But the heads are true, and the write is not hidden |
| Have narrowing keep the content of objects with unsaved writes | Exact, and E would be saved. But narrowing has to work on a full disk, where it cannot write that content anew, and reading, counting and freeing all take held content to be wanted. Not tried |

**Fix.** It has two halves.

1. *Whenever known heads may go back, the device finds out which parents they no longer cover.* It stores those as missing, and lists their children in the commit that moves the heads. Known heads go back in two ways. New heads may come without their changes. For a tree with queued changes those already wait for the node to place them, and the same question now covers the old heads and the parents. Or a comparison removes the tree, and then every parent is missing. Without a loss no queued change is scanned.
2. *A change that follows a missing parent is not laid over the heads.* That is decided where the overlay is made, so it holds however the change has come into the outbox. A parent stops being missing only with heads that cover it.

**What was tried first.** The first five repairs each guarded one path, and left about one seed in 900 failing. Ways 6 and 7 were gaps in the first half, and way 8 showed that the second was needed.

| way | repair |
|---|---|
| 1. A retry put E back in the outbox | The missing parent is stored, and holds it back. A trial listed a retried change again unless its parents were shown. That would strand a batch for good, since the sound parents of its other edits lie under the heads of skipped objects |
| 2. E left the list when the node said that it had P, one commit before the heads that cover P | It leaves with those heads |
| 3. E was listed already, for a revocation, when P was lost | The question also covers the parents of listed changes. A missing parent is asked about whenever its tree's heads move |
| 4. P came back after the node had sent its heads, and before it was asked | A parent is lost unless its place is one that those heads cover |
| 5. A pull moved held content to the outbox, beside lost heads that a comparison's first pass had missed | That waits until the type's digest matches |
| 6. The whole object was lost. E stood alone, rightly, until another device brought the object back change by change. Nothing is asked about such steps, since they only go forward | Removing a tree lists what has lost a parent. This was the most common of the last three |
| 7. The restore began no era, and the feed gave older heads for an object whose content was held. The device took them to cover that content | Until a type's digest matches in a session, the question about an edited tree covers its held heads too. `cluster open` begins an era, and most of the simulator's restores do not |
| 8. E's batch was saved, and turned up in another object first. That put all of it in the outbox for a verdict, while E's object still had the older heads | The second half. Holding the batch on the list instead would have guarded one more path, and its descendants would have needed the same |
| 9. E merged two branches, and the restore lost one. The heads then only shrank, and the device asked only when it saw a head that was new to it. One seed in 14,000 showed it. The first guess, a race with an ancestor's return, was wrong: the fault lay one frame before the failure | Wherever heads may go back, a head that disappears is a reason to ask |
| 10. A listed change turned up saved beyond the heads that were being applied, and released its listed child. No seed showed it. It was suspected from the code, and a scenario then failed at the first try | Listed changes follow the rule of way 2, so the separate path for them is gone |
| 11. After a rollback that began no era, the feed set a pinned object back, and the app edited it before the next pull. It was suspected in 0.9.0, and a scenario showed it at the first try | Asking about every changed pin would cost each return a round trip, and send it from its relay to an owner. But only a head within the held content can be an edit's ancestor, and the device sees that by itself. It asks only then, which costs a search of each such history |

In way 8, E is neither listed nor among the heads until its object's heads come. The cluster has its batch by then.

Listing at removal showed a fault in a check. A `sync` ended after its edit was listed, and the parent put the edit back in the outbox before that end was durable. The app was told in the right order, but the check looked at the later state. After a restore it now goes by the event, as it did for an app's retry.

**Not proved.** The first half is still a matter of asking at the right times.

**Tests.** `orphans::…` in the simulator, with planted bugs for both halves. Every seed checks that no head follows another.

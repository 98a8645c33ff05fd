# After a restore, a skipped object shows a head beside its own descendant

**Found by** a model that checked a record of clients' requests. **Fixed** in 0.9.0.

**Symptom.** The backup has H. P follows H, and is lost by the restore. A device had written E on P, and narrowed before E was saved. Its heads were then H and E, until P came back or E was refused after 20 s.

**Cause.** Only P shows that E follows H, and narrowing has dropped it. A device that still holds P offers it again, and its heads are right.

**Why the device cannot work it out.** Let the cluster's head be X, written on H after the restore. Then X and E are both true heads. The device is told the same in both cases: a head that it has no record of, and that the node lacks P. Neither it nor the node has P's parents.

| option | what stands against it |
|---|---|
| Show E alone while the node lacks its parent | It hides X, so an edit of another device goes unseen |
| Show the node's heads alone | It hides an unsaved write |
| **List E at once** (chosen) | Apps are told of a listing that mostly does not last, since another device brings P back. But the heads are true, and the write is not hidden |
| Have narrowing keep the content of objects with unsaved writes | Exact, and E would be saved. But narrowing has to work on a full disk, where it cannot write that content anew, and reading, counting and freeing all take held content to be wanted. Too large for a last round, and not tried |

**Fix.** New heads for a tree with queued changes already wait for the node to place those. The same question now covers the old heads. If the node lacks one, the device also asks about
the parents of its queued changes, and lists those that have lost one in the commit that moves the heads. Without a loss no queued change is scanned.

A retry must not undo that. A first trial listed a retried change again unless its parents were shown. That would strand a batch for good: its other edits have parents that are sound, but
lie under the heads of skipped objects, so nothing shows them. The device now stores which parent was lacking, and only that holds the change back. The trial also looked at only 16 queued changes of a tree.

The new check found a second way there. When P came back, E left the list as soon as the node said that it had P, one commit before the heads that cover P. It now leaves with those heads.

A third way was an edit that was on the list already, for a revocation, when the restore lost its parent. A retry then showed it beside its ancestor. So while heads may go back, the question also covers the
parents of listed changes. A missing parent is asked about whenever its tree's heads move, so that the record of it does not outlast its return.

A fourth was a race: another device brought P back after the node had sent its heads, and before it was asked about P. So a parent counts as lost unless its place is one that those heads cover.

A fifth needs no unsaved edit. Content is pulled after a comparison's first pass, which misses objects that only the device has. If such an object was pending, the node's answer
moved its held content to the outbox, beside the lost heads that follow it. That now waits until the type's digest matches. The last two ways failed about one seed in a thousand.

**Tests.** `orphans::…` in the simulator, the first three ways with a planted bug each. Every seed now checks that no head follows another.

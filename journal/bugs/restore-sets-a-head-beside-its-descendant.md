# After a restore, a skipped object shows a head beside its own descendant

**Found by** a model that checked a record of clients' requests. **Open.**

**Symptom.** The backup has H. P follows H, and is lost by the restore. A device had written E on P, and narrowed before E was saved. Its heads are then H and E, until P comes back or E is refused after 20 s.

**Cause.** Only P shows that E follows H, and narrowing has dropped it. A device that still holds P offers it again, and its heads are right.

**Why the device cannot work it out.** Let the cluster's head be X, written on H after the restore. Then X and E are both true heads. The device is told the same in both cases: a head that it has no record of, and that the node lacks P. Neither it nor the node has P's parents.

| option | what stands against it |
|---|---|
| Show E alone while the node lacks its parent | It hides X, so an edit of another device goes unseen |
| Show the node's heads alone | It hides an unsaved write |
| Refuse E at once | The 20 s are for other devices to bring P back, and mostly one does. Apps would be told of refusals that do not last |
| Have narrowing keep the content of objects with unsaved writes | Exact, and E would be saved. But narrowing has to work on a full disk, where it cannot write that content anew, and reading, counting and freeing all take held content to be wanted. Too large for a last round, and not tried |

**Test.** `reads::heads::a_restore_does_not_set_a_skipped_objects_head…` in `crates/replica` is expected to fail.

# An object that is erased while a device asks about it shows a head beside its descendant

**Found by** seeds 7861, 35299 and 36414. **Fixed** in 0.9.0.

**Symptom.** Until the purge came, a pinned object showed its held head beside the new one that follows it. Of a skipped object, a saved edit went to the refused list, as having lost its parent.

**Cause.** New heads had come without their changes, and the device [asked where they lie](../what-new-heads-cover.md). The node erased the tree in between, so it could place nothing. The device read that as a restore that had lost all of it.

**Fix.** A node that cannot place a head which it has just given no longer has the tree. The device passes over those heads, as over any item that it cannot work out, and the purge follows.

| not chosen | why |
|---|---|
| Ending the session, as for an expired period | The next session finishes the same round first, and may be sent the same heads |
| Answering that all is covered | An unsaved write would be called saved |
| Taking the erased head at once | Frames that are on their way would move the heads back |

**Cost.** The type's digest differs until the purge comes, which can start a comparison.

**Tests.** `erasure::an_edit_is_not_set_beside_its_child…`, with a planted bug, and `nor_is_it_listed…`.

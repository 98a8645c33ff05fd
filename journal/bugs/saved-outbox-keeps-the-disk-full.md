# A large outbox that is saved keeps the disk full

**Found by** a model testing upgrades.

**Symptom.** 60 MB of offline writes were saved from a disk of 200 MB. Their dead records stayed, the disk was full, and `sync` never ended. Narrowing did not free them either.

**Cause.** Saved writes became content whatever the room, and so took what the flush and the merge needed to drop their records. Removals were too small to bring on that flush. And a merge that had failed was tried again only after thousands of turns.

**Fix.** Under half the headroom, a backlog's new objects leave without becoming content, and are fetched once there is room. On a tight disk, a backlog that has drained asks for a flush. After a flush that was asked for, as by narrowing, a failed merge is tried at once.

A model testing that fix then filled the disk before the device came online, which left no room at all. That case is **open**.

**Tried, and undone.** Once nothing was unsaved on a tight disk, the spares of the records were deleted, and no content was taken until the backlog had left. A review and a model testing the change found three bugs in it, each worse than a full disk:

- Refused writes exist only on the device, and were left with one copy. One bad sector then lost a write.
- A sound spare was deleted unread beside a damaged run, at any opening under the headroom. Repeats of keyed writes then doubled their objects.
- A space that was not served never drained its outbox, so content stopped in all spaces until a restart.

A second attempt should compare both copies first, act only after a real backlog, and end as soon as there is room.

**Cost.** On a tight disk some of the device's own objects are pending for a while, and are downloaded.

**Left.** A quota gives no warning, and edits of held objects [have to be kept](own-edit-is-undone-on-a-tight-disk.md). So in those cases it can still take narrowing.
With 100-byte writes on a disk of 60 MB, too small for their content, one run in three kept its dead records even after narrowing. With spares that give way again after a merge, one run in five still had them after 12 s. Asking for one more flush at the end did not help (four of twelve), and was taken out. The cause is not known.

**Test.** `full_disk::a_backlog_that_takes_most_of_the_disk…` in `crates/replica`. `a_backlog_that_has_filled_the_disk…` is expected to fail.

# A large outbox that is saved keeps the disk full

**Found by** a model testing upgrades.

**Symptom.** 60 MB of offline writes were saved from a disk of 200 MB. Their dead records stayed, the disk was full, and `sync` never ended. Narrowing did not free them either.

**Cause.** Saved writes became content whatever the room, and so took what the flush and the merge needed to drop their records. Removals were too small to bring on that flush. And a merge that had failed was tried again only after thousands of turns.

**Fix.** Under half the headroom, a backlog's new objects leave without becoming content, and are fetched once there is room. On a tight disk, a backlog that has drained asks for a flush. After a flush that was asked for, as by narrowing, a failed merge is tried at once.

A model testing that fix then filled the disk before the device came online, which left no room at all. A saved change leaves only once its heads are stored, and those did not fit.

**Tried, and undone.** Once nothing was unsaved on a tight disk, the spares of the records were deleted, and no content was taken until the backlog had left. A review and a model testing the change found three bugs in it, each worse than a full disk:

- Refused writes exist only on the device, and were left with one copy. One bad sector then lost a write.
- A sound spare was deleted unread beside a damaged run, at any opening under the headroom. Repeats of keyed writes then doubled their objects.
- A space that was not served never drained its outbox, so content stopped in all spaces until a restart.

**Second fix.** An outbox of over 1 MiB [holds back the room that it needs to leave](../room-for-a-backlog.md). Simulated fills then showed two more causes:

- All edits that a barrier covered became content in one commit, which takes three times their size. On a tight disk they now leave in slices, and wait for each flush.
- The commit log took the whole loan before a flush was due, most of all under a quota. So there is one every 2 MiB meanwhile.

A model testing that fix found three more ways to be stuck:

- A revoked device was lent nothing, since nothing of it was saved, so it never took in the revocation. Refusals now count too.
- With a link that came and went, new writes took each loan. They now fail while the reserve is short and the disk full.
- 320 bytes for each change were too few for tiny writes, in about one run of three. With 512, seven runs of seven passed.

**Cost.** On a tight disk some of the device's own objects are pending for a while, and are downloaded. A disk holds a smaller backlog: about a third of its size, and a quarter for edits or tiny writes.

**Left,** each with a test that is expected to fail:

- A backlog that 0.7.0 wrote gets its reserve only if there is room at the upgrade. Without it the heads do not fit, and no merge does until most of them are stored.
- Refusing copies each record, which for long writes takes more than the reserve. All are refused, but the disk stays full.
- In the simulator a quota of 16 MiB stuck, since the two commit logs alone take half of it. 24 MiB did not.

**Test.** `full_disk::a_backlog_…` and `writes_between_short_spells_online…` in `crates/replica`; `device_disk/saved_outbox_keeps_its_room` in `checks/bugs`.

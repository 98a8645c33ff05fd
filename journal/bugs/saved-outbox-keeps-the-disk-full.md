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

**Third fix.** Three forms were left: a backlog of 0.7.0, which gets only what is free as its reserve; a refused one of long writes; and a small quota. Watching the files showed where the room went.

| what held it | the third fix |
|---|---|
| Flushed commits, up to 4 MiB in each copy, since only whole files were deleted | a backlog that is short of room has a hole punched over them |
| Dead records in a run beside live ones, since a merge needs room for all that is live | one run was thinned |
| Merges that could not fit. Until they failed they filled the disk, so commits failed, the outbox was read again, and another mebibyte became content | one that surely does not fit is not begun |
| Stored verdicts, which took as much as the heads and came first | they wait in memory while the room may not do for the heads |
| Content, taken between loans | none is taken while such a backlog is leaving |

A model testing the clients then found that the reserve was for the device, but the rules that guard it were for each space. So 20 spaces turned 20 MiB into content, and none drained enough to ask for a flush. All is now counted for the device.
It also found that [photos got no reserve](saved-photos-keep-the-disk-full.md).

**Tried for refusals, and dropped.** Refusing in slices of 512 KiB made it worse: a merge came half way, and made one long run that was never half dead in time.
Leaving a refused record in its place would need no room. But then a lost block of the refused list offers a write again, and doubting all that such a block may have named sends sound writes to that list.

**Fourth fix.** Three forms were still left: a backlog without its reserve, a refused one that was several times its reserve, and a small quota where holes cannot be punched.
The records now have [files of their own](../room-for-a-backlog.md), a refusal shares its record, and the commit log has segments of 1 MiB. Loans, thinning and holes are gone.

**Cost.** On a tight disk some of the device's own objects are pending for a while, and are downloaded. A disk holds a smaller backlog: about a third of its size, and a quarter for edits or tiny writes.
After a kill, a change whose verdict waited in memory is unsaved until it has been offered again.

**Left.** The records of 0.7.0 lie in `meta`, with neither a reserve nor a second copy to give up. They are saved, but their room comes back only in a merge, once the heads of nearly all have fitted.
Thinning needed room for half of them. `full_disk::a_backlog_of_0_7_0…` moves a backlog into `meta`, and is expected to fail. It first checks that all is well once space is freed.
Whatever stands for a saved record must keep at least its ids, and be durable before the run goes. With less free than that, only rewriting the run in place would do, and a power cut could then take unsaved writes that have no second copy.

The records of 0.8.0 lie there too, but have their reserve. Its own command filled a tmpfs of 60 MB with records of 1 kB, and this release then ran for 70 s:

| its writes | outcome |
|---|---|
| 17,000, saved | in step, and 15 MB are used |
| 24,000, refused | 7,500 were listed, and the rest waited for room. Each was copied, and the old ones go only in a merge |

**Fifth fix.** The refusal of such a record borrows it where it lies (`store/src/table/borrowed.rs`), and the merge that drops the record writes the refusal out in full.
The outbox's key is removed as before, so a lost block of the refused list offers nothing again. Moving the records to the outbox's files first was not built: it needs room for two more copies of them.
On that tmpfs, filled by 0.8.0 again, all of 17,000 refused writes were listed within 45 s. Without the fix, 6,500 of 18,000 were.

**Test.** `full_disk::a_backlog_…`, `a_refused_backlog_…` and `writes_between_short_spells_online…` in `crates/replica`; `outbox_files` in `crates/store`; `device_disk/saved_outbox_keeps_its_room` in `checks/bugs`.

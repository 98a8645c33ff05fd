# How a saved backlog leaves a full disk

A saved change leaves the outbox only once its heads are stored, and its record frees the disk only in a later merge. Both need room first.

| option | why not, or why |
|---|---|
| Delete the second copies of the records | [Tried, and undone](bugs/saved-outbox-keeps-the-disk-full.md). The same files hold refused writes and keys, and on a full disk the copies may never have been made. |
| Merge into the room of a second copy | Safer, but it too needs a copy that may be lacking, and each round rewrites the whole backlog. |
| Drop saved changes before the index has them | Objects would go back, or all reads would have to fail until a sync. |
| Refuse writes while less is free than the backlog needs | Neither a quota nor another program would respect that, and writes would fail beside free room. |
| Hold back room for all of the content, and never leave any out | It would remove the rule that twice undid edits. But a backlog would take three times its size, and one that fits today would not. |
| **Hold back room for heads, edits and commits, in a file** | Chosen. It deletes nothing, and writes fail only when the disk is full but for that room. |

The rule in `retire` stays: only a new object with a single change is left out, and that cannot be edited until it is back.
The file is lent in small parts, so that downloads and new writes cannot take it all before the backlog has left.

**Cost.** A backlog of over 1 MiB writes that much noise once: 512 bytes for each change, the size of each edit, and up to 32 MiB.

## Thinning

A merge needs room for all that is live before it frees anything, so a backlog that lacks its reserve had to leave almost whole before any room came back.

| option | why not, or why |
|---|---|
| Punch holes over dead blocks of a run | A hole reads as damage, so each would need a durable note. |
| Keep runs short | Only new ones would be, and it changes when every device merges. |
| **Write one run again, without the values that newer runs remove** | Chosen. It needs room only for what is left of that run, drops only what a merge would, and is done only where no merge fits. |

A thinned run gets a spare if it had one, as far as that fits. One of 0.7.0 has none, and would otherwise free nothing.

## Which rules the tests hold

A review took out 31 small rules of the full disk, one at a time. The tests of whole devices in `full_disk` and `outcomes` passed without 8 of the 20 that they were run for, since the rules overlap.
`core/room/tests.rs` now has the rules one by one, and `a_photos_verdict_is_stored…` the exception for photos. Some test fails for each of the 31 but one.

| rule | what was tried |
|---|---|
| The slices in which changes leave are judged by the backlog of all spaces | No test fails without it. 20 and 60 spaces with 400 KB of edits each left a full disk either way |
| A device whose disk takes nothing stays with its node | Only the test of `is_blocked` itself fails. `a_tablet_whose_disk_blocks_a_catch_up…` passes without it, as did six sizes of catch-up and link |

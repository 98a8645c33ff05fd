# An album that fitted on one owner alone took the room of another

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** One owner was down, and one had 5 MiB to spare. A device wrote a batch of 58 photos of 200 KB. The small owner took them until it was full, and another device's photo of 500 KB was unsaved 90 s later.
With all three up, the room was freed and taken again at each try.

**Cause.** Only the node that took the offer judged the batch's sum. Co-owners heard of one payload at a time, and [such files](uploads-without-their-batch-keep-room.md) are freed only while all three owners are up.

**Options.**

| option | why not, or why |
|---|---|
| Free them under a pledge too | The absent owner may still count on this node's word for a batch that waits there. And each try would take the room again |
| Put the sum in each `Hold` | A co-owner may have most of the batch from an earlier try, and would refuse the rest for good |
| Ask the co-owners while the upload begins | Tried. Each try brought a little more, until the batch filled the one large owner |
| Always wait for their answer | Tried. The round trip made `stalls::photos_are_saved_although_every_node_is_slow…` miss its limit |
| **Ask them with the payloads' names, and wait only after a no** | Chosen. It frees nothing, so it cannot cost a copy |

**Fix.** Only a co-owner that has said that all of the batch fits is sent `Hold`s, and the batch is turned away if none does. For a minute after all have said no, the device is asked for nothing before a yes (`node/src/intake/room.rs`). A single payload needs no yes for its `Hold`, since that is judged by itself, and up to 1 MiB no question unless the co-owner has lately lacked room.

**Test.** `dead_ends::an_album_that_fits_on_one_owner_alone…`.

Asking about every photo shifted the first saves of a backlog by 0.2 s, and `fetching::a_sync_ends_although_something_is_always_pending` then failed. That test depends on where its `sync` falls among the bursts of saves: begun 0.8 s later, it takes over its 3 s.

**Left.** The answer reserves nothing. Batches that each fit and begin together can still fill a disk between them, and beside a dead owner that room stays taken until one of them can end, or the owner is back or replaced.

**Cost.** Two messages to each co-owner for each such question, and a round trip between nodes before it while they lack room. A batch's `Hold`s wait for what is left of that round trip. The first try sends what the device gets out in that round trip.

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
| **Ask them with the payloads' names, and spare a single payload the wait** | Chosen. It frees nothing, so it cannot cost a copy |

**Fix.** Only a co-owner that has said that all of the batch fits is sent `Hold`s, and the batch is turned away if none does. The device is asked for nothing before a yes, but for a single payload while some co-owner has not said no in the last minute (`node/src/intake/room.rs`). A single payload needs no yes for its `Hold`, since that is judged by itself, and up to 1 MiB no question unless the co-owner has lately lacked room.

**Test.** `dead_ends::an_album_that_fits_on_one_owner_alone…`.

Asking about every photo shifted the first saves of a backlog by 0.2 s, and `fetching::a_sync_ends_although_something_is_always_pending` then failed. That test depends on where its `sync` falls among the bursts of saves: begun 0.8 s later, it takes over its 3 s.

**Found in the fix,** by a model testing it. At first a batch too began before the answer unless its link had brought a no, so each new link let more of it up, until it had filled the large owner.
And a yes kept no room: two albums that each fitted filled both owners between them, and neither was saved. Now a no is remembered by node, several payloads always wait for a yes,
and each node keeps their room (`payload/src/fetcher/claims.rs`). The tests are `an_album_that_fits_on_one_owner_alone_is_not_sent_on_a_new_link…` and `of_albums_that_each_fit…`.

**Left.** That room is kept only [while the payloads move](slow-albums-undo-each-other.md), since a co-owner is not told when a batch is given up. So batches on links that break for over 15 s can still fill a disk between them.
That room is [freed beside a dead owner too](uploads-without-their-batch-keep-room.md).

**Cost.** Two messages to each co-owner for each such question, and a round trip between nodes before a batch's upload. On a nearly full disk, a batch that is given up can turn others away for 15 s.

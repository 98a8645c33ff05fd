# Saving a batch whole

**Problem.** A batch was atomic on its device only. With a photo, a tick and a sign-off in one batch, the sign-off was saved while the photo was
still going up. If the tablet then went off, the office was in step with a sign-off of an unticked checklist.

## Options

| way | why not, or what it costs |
|---|---|
| name the batch in each signed change, and let readers hide incomplete ones | it changes every id, skipped types could not tell, and nodes would still store parts |
| upload the batch as one large payload | resuming and the second copy come free, but a batch of two would take a payload's round trips, and its records would be stored twice |
| log the parts as they come, with a commit record at the end | each owner's log, stream and replay would have to hold back open batches of many devices, for as long as a thin link takes |
| **gather in memory, then log in one turn** | one turn of up to 32,768 changes; a node that dies loses the parts |

The last was built. It keeps one rule that everything else already follows: whatever is logged is finished. Since a batch is appended between two
fsyncs and shipped as one run, no position that any node or device can name lies inside it, and the frontier needed no new logic.

Only three places could still cut one: a torn tail, a replay past damage, and the fetch of a missing parent, which took a tree's whole history and
with it pieces of later batches. Two bits in each record serve the first two. One bit was not enough, since after a hole it cannot tell the rest
of a batch from a new one. The fetch now stops at the change that stalled.

## On bad links

One verdict stands for a batch. At 33 bytes each, 10,000 verdicts would take over two minutes at 20 kbit/s, in one frame.

The parts outlast a connection, and the device goes back to the owner that has them. Telling a dead owner from a dead network took two tries. The first gave
the owner up if another link was not yet overdue, and in an outage the links fall silent a moment apart: a backlog cost 3.0 times its bytes. Another node
now has to be heard *after* this one became overdue.

A lost verdict could be asked for by sending the batch's last change alone. That was dropped: if the node lacked it, it would save that part.

## More heads than one change can name

The limit of 256 parents is part of what makes a change valid, so it stays. The device adds joins to the batch instead. A join had to leave every value
as it is, on 0.5.0 too. `{}` turns a list into an object, and empty opaque bytes would become the object's photo. An empty patch does not parse, and is skipped.

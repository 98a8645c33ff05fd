# Changing the map

**Problem.** Owners have to change under load, with no coordinator, and a change saved by an old quorum must not be missed
by a new one. Adding a node should move at most 1.2 times its share.

## Joint quorums, or a seal and a read

The starting design had a joint phase, in which every write, barrier and membership check needs a quorum of the old owners
and one of the new, and every message carries the map's version. That was not built. What was built reuses recovery: after
the seal an owner is treated as not yet clear for a moved space until it has read two sealed old owners. Quorums are then
always of one map, and the write path does not know that a change is under way.

The two were compared on paper only. When one owner changes, a joint quorum is the two owners that stay, and those are
also the first two to become clear here, so both stall on the same failures. The price here is a pause of about one
reconnection at each stage, since the seal is enforced by closing every link. A test keeps writing through a whole change
and allows no write 500 ms.

## Copying each space once

A pair's cursor covers all the spaces that it shares, so a space that a pair newly shares needs a stream from the start of
the log. Adding a fifth node to four, with 20 spaces of 200 objects, and counting every byte between nodes:

| | bytes | times the share |
|---|---|---|
| one copy, and then every pair streams its new spaces from the start | 12,000,802 | 3.80 |
| one copy, which also says how far it covers the other old owners' logs (kept) | 3,276,359 | 1.04 |

The first row is the kept code with the two floors in `Shipper::floor` switched off. The copy takes saved changes only,
which lets the new owner index them at once, and never ship them back.

## What went wrong

- **A space that came back was never copied.** A shipper skips records that it had from the follower's current boot. A
  node that dropped a space and later regained it, without a restart, was therefore not sent the changes that it had once
  taken in itself, and showed a wrong digest. Two scenario tests and the random test found it. A node now takes a new boot
  id whenever it gives anything up.
- **A new node's cluster file looked like the end of the change.** The file has the new map and no stage, which is later
  than "copying", so the others would have adopted it. Seen while designing: a layout from a file is now only a guess until
  a peer confirms it, or every node has the same guess.
- **Sending the map to whoever connects broke the handshake** of a node that the receiver did not know yet. It now goes
  out when the caller first speaks as a device.
- **An old hole in one log could block the replacement of a dead node.** At first a follower that was shipped past an
  unreadable record went into recovery, and so awaited every peer, the dead one too. A change of map reads old parts of logs,
  so it would meet damage that had long been repaired. Found by reasoning. Now the node with the hole withholds its own vote
  until it has repaired it, and repaired holes cost nothing.
- **Waiting for everybody deadlocks**: a node that dies during a change would block the change that replaces it. One node
  may be spared, and then nobody drops anything.
- **Unsaved changes passed for part of a copy.** A node that was cut off while it lost a space, and came back while it was
  regaining it, never saw itself without the space and so kept its records. It showed a change that only it had, and never
  shipped it. Found by reading, then reproduced. A node now drops any space that it gains in a change that is new to it.
- **Adding a node beside a dead one blocked the cluster.** An empty node assumes that it has lost its disk, and waits for every
  peer. Spaces that it shared with the dead one saved nothing, and among four nodes no later map could be chosen. Letting it vote
  on a map without a rival was tried first, and cured only the second. A joining node that finds all old nodes but one still
  copying cannot have vouched for anything, and now stops waiting.
- **Copying small spaces stalled a large one.** The copy was paced by the bytes that it sent, so the owners of a 3M-object space
  read through their logs flat out, looking for other spaces' records. On real machines their core threads were full for 4 to 8
  s, saves took up to 6.9 s and content lagged by 14 s. Any stream now passes over such parts at a limited rate, and in jobs ([stalls](stalls.md#a-peer-that-is-far-behind)).

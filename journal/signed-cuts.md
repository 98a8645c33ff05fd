# Signed cuts: taking a space from a box that may be stolen

**The problem.** A tablet in the busy space takes 2.2 Mbit/s to stay in step, so 200 need 440 where a depot has 20. A box on the site can fetch each byte once, but it stands in a shed.
A relay of 0.10.0 has a node's key, and a tablet believes whatever heads it is sent. With false heads a box could make a write count as saved, or have a tablet pass on a revoked
author's change as its own. So nodes have to vouch for what a box passes on, at almost no cost to the tablets that have no box.

The options below were compared on paper. Only the chosen ones were built.

## What is signed

| option | against |
|---|---|
| each frame | Frames depend on cursor, goal, selection and size. A box could not merge the heads of an absence |
| the digest of a beat | It is a sum of 8-byte hashes. Whoever can choose the states of many types can make it collide |
| the types that changed, and the space's digest at beats | A box needs a proof for every type at the goal of a return, and would have to collect those from many statements |
| a Merkle root of the types, with a path in each frame | It keeps no state on the link, but a path is 250 bytes with its signature in each of about 60 frames a second, and a box knows the whole tree only at beats |
| digests of ranges of ids, so that a long step could be proven in parts | An owner would keep 2 KB of lattice hash for each range of each type, and hash them all at each cut |
| **all types' states at a cut, sent as the difference from the last** | It is hashed whole at each cut, so the cost grows with the number of types |

A tablet that is far behind proves one type at a time, so its first selected type is current long before the round ends.

The first draft let a receiver match a frame to any of its recent signed cuts. A long round's goal would have been pushed out by the flushes beside it. Now the last signed cut on a channel proves what follows,
and the sender repeats one when it switches. The receiver keeps one value.

A box first got a round at every flush. At full size the uplink then carried 3.12 Mbit/s, against a target of 3. A round costs about 2 KB in the busy space, so it now gets one at every second flush.
That should save 0.15 Mbit/s, for 30 ms more lag on average.

A node signs a cut when it is first wanted, once for all boxes. A subscription that does not ask pays two bytes, once.

## Freshness

The study put the root of the tablets' challenges into the beat's signed cut. Each box would then need cuts of its own, and a tablet would be fresh only at the one cut with its challenge, which a box that merges rounds may never serve.

An answer is a statement apart instead: all that was saved before this challenge is in the cut at this place. Any later cut inherits that, the box passes it on at once, and cuts are shared. It costs one more signature for each root.

## Order

A tablet must never move back, also offline and after the box has changed owner. A cut has a position in each owner's log, but those lag, and a restart begins a new log.

| option | against |
|---|---|
| count the changes | Two owners' saved sets are not always one inside the other |
| sign the recent chains of boots | That orders two cuts of one node. It does not help when the next owner has not read all of a dead one's log |
| put the last cut's hash in the next challenge | It is sound with no help from the owner, but the proof is a chain that grows with each change of owner |
| **the box presents its last seal, and the node lists its places after a barrier** | The node checks one signature for each subscription. It keeps the latest place in up to 8 former logs |

Online, a challenge orders any two cuts. Offline, a tablet whose place is in no list takes nothing.

## Whose keys

Only a space's owners was the first thought. During a change of map, a tablet's map can be ahead of the one in force, or behind it. A tablet already takes a stream from any node of its map, as a relay.
So any of those counts, in the map's restore epoch, and the box adds no trust.

## The gate

With a relay down for 3 s, 40 tablets filled a link of 6 Mbit/s, lost 36% of their packets, and had not recovered two minutes later.

The study's gate doubled its places each second while streams kept up. When a box has just died, all its tablets are barely behind and keep up at first, so that would overshoot just when it matters.
Instead only *catching up* needs a place, and there is one on each owner. A stream in step flows freely, and one that falls behind joins the line again. So there is no estimate of the link.

A turn of a fixed length was a wrong first guess: with 200 tablets on a thin link, each would gain less in its turn than it lost while it waited, and no `sync` would ever return. A turn lasts until a round ends, and at most two minutes.

The first gate let a stream pass while its beats came in time, or while it lacked at most 1,024 changes. Both were wrong. Beats come in time while content trails, so in the simulator 13 of 16 tablets
flowed at once, and no `sync` returned in two minutes. And 1,024 changes can be 16 MB. A stream now passes only while its content keeps up too, or it lacks at most 64 KiB.
Tablets also raced other owners because the shared uplink was slow, and lost their turns by moving. One that names a site no longer does.

In the simulator, 16 tablets that take 1.1 Mbit/s each share 6 Mbit/s, and their box dies. These are single runs, with bulk that yields to delay. The first 5 s are left out: no stream flows then, and the longest save is
1.8 or 0.8 s with any gate.

| places on each owner | queue | longest save in the first minute | a `sync` begun after it |
|---|---|---|---|
| no limit | 2 s | 5.7 s | 3 s, on a tablet that had kept up |
| 2 | 2 s | 0.6 s | the same |
| 1 | 2 s | 0.4 s | 99 s |
| no limit | 50 ms | 3.1 s | not in 120 s |
| 2 | 50 ms | 0.9 s | 72 s |
| 1 | 50 ms | 0.7 s | 63 s |

Two places were kept at first, since with one a tablet on bad Wi-Fi can hold up an owner's line for two minutes. But that one seed was a lucky one. Eight seeds with the long queue, and the final links, gave:

| places on each owner | nine saves in ten, at most | the longest save |
|---|---|---|
| no limit | 1.6 to 3.7 s | 2.9 to 9.4 s |
| 2 | 0.5 to 1.6 s | 0.8 to 2.7 s |
| **1** | 0.3 to 0.8 s | 0.4 to 2.1 s |

So the target of 1 s at p99 is **missed in five seeds of eight.** In the one trace that was read, streams that had just begun their turns filled the queue for some seconds before they yielded.
Frames of 16 KiB for a site's streams did not cure that: the longest saves were 0.4 to 1.7 s with one place, with and without them.

**Not solved: a `sync` while the writes go on.** With two places, on another tablet of the same crowd, with the long queue, one did not return in 400 s. It had a place all that time, but its link yielded to the queues of
newer streams and rested for 40 s at a time, so it got a twelfth of the uplink. Having all of a site's tablets order the owners alike, so that they meet at one gate, was tried: the `sync` returned in 84 and 102 s in two
seeds, and not in 200 s in a third, where the tablets were spread over the owners again. On a fat uplink one seed of three was not all in step after 14 s. So it was left out.

Both misses are expected failures in `dead_boxes.rs`. With one place and the links as they now are, in 24 seeds, the longest save was 0.4 to 2.3 s, and 1.5 s or more in three.
The `sync` of a waiting tablet took 45 to 166 s in 17 seeds, and had not returned after 180 s in seven.

### The `sync` at a gate, again

A table of who was sent frames in each 5 s showed four causes. The holder of the place rested for a minute, and kept it meanwhile. Tablets that asked for a barrier to see their own writes passed for syncs.
A sudden queue passed for a node's silence, and the move lost a tablet its place in line. And the streams in step took half of the uplink, and gave way to nothing. Each row has 24 seeds, and builds on the one before.

| design | the `sync` | seeds with a save of 1.5 s or more |
|---|---|---|
| as above | 45 s to over 180 s, which 7 took | 3 |
| a `sync` displaces another's turn, each turn begins small, and no stream with a place rests | 38 s to over 180 s, which 2 took | 5 |
| only a `sync`'s stream does not rest, and it bears 150 ms more. No barriers for echoes, and no moves | 18 to 122 s | 11 |
| **all feed yields once a tablet has been at the gate** | **8 to 32 s** | 13 |

The last two rows also have the changes to yielding of the same day. **The saves have become worse,** probably since more streams now get far enough to fill the link. The longest is 2.1 s, where it was 2.3.

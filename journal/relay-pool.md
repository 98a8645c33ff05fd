# Relays as a pool

**Problem.** In Larkspur, half of a crowd was in step after 6 to 9 s, and its slowest after 28 to 59 s. The report could not say why. The runner now
records each return's nodes, redirects and idle time. One run of 0.6.0's feed with those records (31 nodes of 4 cores, 80 fleet machines, cut at 204 s, so two
crowds; promises not checked) gave these causes, by weight. The fleet's machines were 60% busy, and waits did not vary with that.

| cause | evidence |
|---|---|
| A sick relay keeps its tablets, and is sent more | 75 of the 78 returns over 60 s went through one node, whose host took 2.3 of its 4 cores. It sent 0.05 to 0.2 Gbit/s for 90 s. Load was counted in bytes and devices, so it looked idle |
| Equal tablets on unequal nodes | at the same load, relays whose serving thread was under 70% busy gave a median of 6.1 to 6.3 s, and those over 90% gave 7.6 to 23 s |
| An owner's death moves a third of the tablets twice | 415 of 980 returns were redirected, with a median of 10.5 s against 7.1: 1 s until the relay gave up, 1.35 s at a full owner for a redirect, 1.7 s at the new relay. The dead owner's nine relays then stood idle, even 100 s later |
| A slow owner starves its relays | one owner's serving thread was full all run. Its relays sent half of what the others did, and lagged by up to 45 s |
| Even the best return took 5.87 s | 5.50 s for the bytes, 0.14 s to dial, and 0.38 s until the first byte of the feed |

The roofline there: plain TCP from such a machine gave 1.4 to 9.8 Gbit/s (median 4.2). Paced like 320 tablets it cost 0.85 cores with no product at all. So all 27 other nodes are needed.

## How a relay can outlive its owner

| option | |
|---|---|
| a follower with a store of its own | measured earlier ([relays.md](relays.md)): four times the CPU, and a start that grows with the space |
| build a second copy from the new owner, and move the sessions over | not built: a minute of history is 30 to 70 MB for each relay, from owners that have just lost a third of their number, and every session, run and ring would have to be translated |
| subscribe to two owners all the time | not built: twice the streams and memory, and the same translation |
| **append the new owner's entries, with shifted offsets** | kept. Sessions, runs and the ring see only more entries and more cuts |

Appending is right because the copy is then exactly what a device is sent that moves from one owner to the other, which already worked. Heads come from a tree's last entry before a cut, and
the first cut after the change follows a fresh barrier, so it holds all that the old owner showed.

## What else changed, and what each gains

| change | by itself |
|---|---|
| a relay turns to the next owner | in the simulator, nine nodes and six owner failures move no device on a relay. Before, each moved a third of them twice |
| one pool for three owners | after an owner's death all 6 relays serve, where 4 did |
| an owner redirects at the subscription | a dead relay's devices start one stream each, not two, and the owner passes no barrier and encodes nothing for them |
| hot nodes pass arrivals on, and shed | one relay on a starved link has handed on all its devices 7 s later. Before, they stayed for 20 s with no beat |
| a stream of its own, one note a flush | it was a device's session, with a frame for each type: 14 notes a flush for 12 types |
| content only for selected types | by arithmetic, about 1 MB/s of a relay's memory in place of 3.1, so 512 MB reach back 8 minutes and not 170 s |
| no brake | a swamped owner hands devices to relays that are still filling, which frees its link sooner than holding it to a rate did. Sessions lost about fifteen special cases for relays |

## Wrong guesses

- **That the new owner's entries must be put into the copy's order** (0cb7ee1, `splice.rs`; removed again). A change carries what its tree's heads come to, in its owner's order. I reasoned that a device would pass over one
  that does not fit, and that a relay's devices would then all compare at once. A scenario that produced such entries passed with the reordering switched off: a device stores a change to a present tree in any order, and moves the heads itself.
- **That a barrier at the new owner's start is enough.** It is when the old stream is dead. When a relay goes back to its first choice, the old stream flows until the new one starts, and shows more meanwhile. A planted bug
  shows it: four more comparisons among twelve devices. The barrier is now asked for after the change.
- **That silence means a dead owner.** On a link of 2 Mbit/s one note took longer than the patience. The relay went round all three owners, began again at each, and filled all three links. The patience now grows with each attempt, and notes are half the size.
- **That a roster is current when it arrives.** Behind a late stream it was 10 s old, said that the others were well, and had late relays pass devices round among themselves. Such rosters are ignored, and a lease runs out only by barriers that passed.
- **That a dead relay can be left in the sums until it times out.** Its share kept the others from having room for its devices, so owners started their streams, and moved them a moment later.
- A relay of 0.6.0 took a cursor's offset on trust, whatever its boot. After a wiped owner that is a wrong place. The owner now sends its boots.

## The pool on machines, and its collapse

The second run (92008f2, with rings and codebooks too) had the first crowd at a median of 5.29 s and a p90 of 6.2, against 9.1 and 33. The owner's death moved 9 tablets. Then it showed two faults of the pool.

**Hot relays never looked hot.** 80 of the 93 slow returns on sound fleet machines sat on four relays. Heat was the machine's busy share, once a second. But those machines are full at 77% by their own count, and the
pool's mean was near 60. Their serving threads, whose time includes waiting for a processor, were at 85 to 98% where sound ones were under 55. So heat now follows the threads, five times a second, and a swamped node sheds its catch-ups first.

**The busy space collapsed at the change of map, for good.** Two stages came a second apart, and each closes every link between nodes.

1. Relays asked for a stream at once, over links that were not back. Those notes were dropped, and the patience, which I had just made grow with each attempt, ran past the 3 s after which a relay gave up.
   The simulator's links come back within a millisecond, so its story of a change of map passed.
2. 9,000 tablets fell on three owners, which began to serve them all. Their turns took 30 to 250 ms, so no new relay got its stream within 3 s either. 75 s after writes had stopped, nothing had recovered, and the 60 s promise was broken.
   I had deleted the brake on the argument that handing devices to filling relays replaces it. That needs a relay that has begun to fill.

| change | for |
|---|---|
| ask only owners whose rosters arrive, ask again with each, and forget attempts when a link is lost | 1 |
| keep the devices for 10 s while rosters come | 1 and 2 |
| an owner builds its history again for a relay, as for a device | an owner that has restarted or been reset |
| an owner starts few devices beyond its share, and the rest wait in a line | 2. It is a brake on sessions, which cost CPU, where the old one was on bytes |
| every stream has a turn in each visit | 2 |
| heat is measured from the median | a new, empty relay had pulled the mean down, and three late ones had shed everything onto it |

They were measured together (5e285de, 31 nodes, 40,000 devices): all 27 relays kept sending through the three stages, with a dip from 16.7 to 15 Gbit/s for 2 s, and no tablet fell on an owner. With all three owners killed for 2 s,
the relays kept their tablets and were at full rate 2 s after the restart. Which of 1's changes would have been enough alone is not known.

## Shedding sooner, which did not help

In the two full runs (e011028) the slow returns still sat on about five relays, whose threads were 60 to 80% busy. They were moved after 3 to 9 s, some to another slow relay.
35bd02d called a relay hot from 45%, shed its catch-ups after 0.4 s, and chose their next relay mostly by how busy it was. 9fa9e44 takes it out again.

| seed 5, on the same machines: median, p99, share within 6 s | e011028 | shedding sooner |
|---|---|---|
| the crowd at 90 s | 5.18, 8.7 s, 89% | 5.21, 8.2 s, 93% |
| at 190 s | 5.17, 7.9 s, 95% | 5.24, 9.6 s, 83% |
| at 290 s | 5.21, 10.3 s | 5.20, 8.3 s |
| at 390 s, p99 | 7.5 s | 9.7 s |

That is within the noise either way. A move costs half a second, and my guess is that these machines have too little to spare in a crowd for moving load about to help. The next step is to make a crowd cheaper for a relay.

## Left

A relay spends about 0.5 cores on encoding for its 35 returns of a crowd, more than on TLS and sockets, since every relay encodes the crowd's runs for itself. Fetching the runs from an owner would cost each relay about 200 MB of
transfer, for runs that two or three tablets use. Keeping a crowd on few relays would put 2 Gbit/s more on each, which a sixth of those machines cannot send. Neither was built.

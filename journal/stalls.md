# Stalls in saving

**Problem.** In `faults.toml` a frozen or cut-off node stalled saves for up to 4.4 s, against a target of 2.5 s, and a wipe
for 1.6 s, against 1 s. The simulator's scenario for this passed, because it wrote only small changes from a connected device.

## Finding the causes

`crates/sim/tests/scenarios/stalls.rs` now strikes each owner in six ways, at thirteen moments in the save of a 300 KB photo,
and with a writer that has just restarted (60 ms, 50 Mbit/s). The longest saves:

| fault | writing | before | after 34745fb |
|---|---|---:|---:|
| killed or wiped | small; photo | 0.35; 0.67 s | the same |
| frozen | small | 0.66 s | the same |
| frozen | small, after a restart | 1.72 s | 0.72 s |
| frozen | photo | 4.88 s | 1.98 s |
| cut off from its peers | photo | 4.17 s | 1.98 s |

| cause | cure |
|---|---|
| a large change moved only when its connection closed, after 4 s | it moves after one missed heartbeat, and the first node is sent no more of it |
| a co-owner that had begun to fetch the payload from the silent node went on waiting for it, until that link closed at 3 s | a node turns to the newest source that offers a payload |
| a first dial to a frozen node got 1.5 s, and more after each time-out, for ever | it is raced after 0.5 s, and a quick dial resets the patience |
| a node that was refilling, or had heard no peer for a second, held each device for another second | it answers at once |

## Options

A shorter `NODE_SILENCE` was the obvious cure, and was not built. It would drop whole streams at any hiccup of a busy node,
which is when a crowd can least afford to reconnect, and it would cure only the first cause. Moving offers costs a handshake
and closes nothing, so heartbeats and idle traffic are as they were.

An upload starts over at the next owner, so a rule of 1.3 s alone would throw away minutes of a large one for a hiccup. The
wait grows by half of the time that the upload has run.

The race first began after a fixed 0.5 s. In a full run of `faults.toml` the slowest save after a node's *return* then took 853 ms,
probably because a starting node listens before it answers: 0.5 s plus four round trips of 80 ms is about that. A fixed 0.3 s would
race every dial on a link of 150 ms, so the wait now also follows the last dial that worked.

## A bug in the cure

The first four seeds on 12ad178 ran on an oversubscribed machine, with stalls of 3.1 to 4.0 s. Load was the first guess. But in
three of them the slowest saves all ended 4 s after a silent fault, whenever they had begun. A device that turned from a quiet node had
left its small changes there, and verdicts from the next node kept putting off their hedge. The scenario wrote too seldom to
see it. It was fixed in ab2cce7, with a scenario that fails without the fix, and all twenty seeds were started again.

## Twenty seeds

`faults.toml`, seeds 1 to 20 on ab2cce7, once each, two at a time on one 32-core machine and one disk. None broke a promise.

| slowest save | median of the seeds | worst | worst without seeds 1 and 2 |
|---|---:|---:|---:|
| while a killed, rewound or wiped node is down | 0.50 s | 0.78 s | 0.78 s |
| the same, or after it is back | 0.75 s | 3.16 s | 1.05 s |
| a frozen or cut-off node, or after it is back | 1.42 s | 3.33 s | 1.82 s |

Seeds 1 and 2 stalled for 3 s at the same moment, 20 s and 3 s after a fault had ended, while the machine waited for its disk.
The 1.05 s, in seed 10, was due in the second of a wipe and ended
after the node's return, so its device was away in between. It was not looked into further.

## A catch-up whose node is killed

In `workloads/targets/scaled.toml` on a loaded machine, eight tablets had their streams again 270 to 305 ms after the reset:
about 150 ms for the dial, and 135 ms from `Subscribe` to `Started`, which takes 68 ms on quiet nodes. No back-off is
involved, and none had anything left to apply. A spare connection would save the dial, for a handshake and heartbeats from every
tablet that returns. It was not built.

## Wrong guess

A short run showed a save of 1.9 s two seconds after a kill. The timeline files a save under the second in which it was due;
this device had gone offline with it, and came back while another node was frozen. The report's `stalls` go by when a save ends.

## A peer that is far behind

On real machines some saves took 15 s when a dead owner returned. With idle cores that does not happen, so the nodes' core threads
were all pinned to one processor beside three busy loops, which leaves each about a seventh of it. The load was `workloads/targets/steady.toml`
with 207 devices, beside 40 small spaces: 5,800 changes/s on four nodes. Each row's two runs were made side by side, once.

| longest save; p99 of the whole run | 5fcfa8f | after |
|---|---|---|
| an owner returns after 40 s (100,000 objects; d807975 with the lookups of bd5f997) | 3.8 s; 1.5 s | 0.85 s; 0.33 s |
| an owner is wiped and refills (300,000 objects; 7904367) | 4.2 s; 2.2 s | 0.20 s, and 0.71 s at the kill; 0.10 s |
| a fourth node joins three (300,000 objects; 7904367) | 11.1 s; 2.5 s | 2.5 s; 0.68 s |

The runs do not separate these causes:

| cause | cure |
|---|---|
| the source read, hashed and framed a mebibyte of its log in each turn | jobs do it (3f43b7b) |
| a turn took 128 changes however rare turns were, split evenly among the waiting spaces, so a busy space was saved more slowly than it was written | the allowance grows with the time since the last turn, and what quiet spaces leave goes to busy ones (3f43b7b) |
| the node that caught up shipped all of it on to its other co-owner, which looked up every change | it leaves out what that owner has read from the sender (d807975) |
| the source read, checked and framed the large payloads on its core thread | jobs do it (dfd61bf) |

A fifth was found by reading. A node that was frozen or cut off stays clear, and its old `Pong`s made a round look likely to pass, so it held
offers for up to 10 s while it caught up. A device hedges small changes, but not a photo at a node that is heard. In the simulator that save took 8.9 s,
and takes 0.58 s now that the node turns it away (2482721).

With the added node, the slow saves now begin around the seal, when every core thread has used up its share. The copy ends at its first `Pong`, so all that
was written during it is read after the seal, from two owners. Going on with the copy until it is nearly current was not tried.

## A stall that probably was not one

The fault run on real machines showed a save of 12.9 s in one second of a 12 s cut between nodes. Eleven such cuts under the same load on
one machine gave at most 0.95 s, at 5fcfa8f. But in that schedule a third of the tablets go offline for 12 s during the cut, and come back
into a split in which some can reach only one owner. The timeline files a save under the second in which it was due. The same order of events on one machine gave
a lone 11.5 s inside the cut, where the slowest save that *ended* during it took 0.81 s. The real run's records were not read again.

The run on real machines was then repeated at d1b2caf. The cut gave 0.8 s, and a lone 5.7 s showed up at 61 s instead: its tablet had crashed with the write,
and came back just before all nodes lost power.

## Five seeds at once were too many

Seeds 1 to 20 of `faults.toml` were played again at fee1b5b, five at a time to save time. The first five filled the disk, at 11 GB each, and gave no report. They were
started again with three of each five in memory. None of the twenty broke a promise, and digests agreed within 4.8 s. But the load average was over 200, with builds on top
during seeds 11 to 15, so their stalls measure the machine: 0.6 to 4.2 s while a node was down outside those five, and up to 52 s in them.

Two at a time, at 80e38f6, all twenty passed again and could be timed. Three seeds had a save of 1.1 to 1.2 s around the first kill, while tablets were also crashing and going offline. They were not traced.

## What a save waits for around a kill

`faults.toml` was cut to 24 s, and every message of the slowest saves was traced: seeds 5, 7 and 9, five runs, three of them on a disk. The saves
of 1.1 to 1.2 s did not come again; the slowest took 0.39 to 0.56 s. So their cause is not known, and the report now says which save was the slowest. The traces and the code
showed these waits, which can add up in one save, since a device's time before and after an absence both count.

| cause | cure | scenario's limit, missed before |
|---|---|---|
| a killed process's connections were reset only after 0.1 to 0.4 s, probably because Linux frees its memory first, and the hedge took 0.4 s plus two usual waits | 0.15 s plus two usual waits if the node sends nothing at all; a payload that has not been asked for moves too | 0.55 s; 0.85 s for a photo |
| a returning device dialled a dead owner before a live one, waited 0.3 s for a starting one, and dialled an owner only after its relay | with unsaved writes it dials two owners at once | three round trips and 40 ms |
| no write left while the subscription was dialling, which for a relay that does not answer is 1.5 s | writes use any connection to the first two owners | one round trip and 40 ms |
| the verdicts came 0.1 to 0.2 s after `Started`, behind the catch-up | the offer leaves ahead of the subscription | three round trips and 40 ms; 0.67 s before, at 2 Mbit/s |

A spare connection for as long as a device writes would save the dial at a kill as well, for twice the connections. It was not built. Nor does an upload
that has begun leave a quiet node any sooner: on a thin link with deep buffers a sound node is just as quiet.

**Real processes showed no gain.** The machine's load average was 70 to 270, and the median save, which is 22 ms with processors to spare, shows
how much of each run is waiting for one. The runs alternated, with their data in memory, shortly before the cure's last small changes.

| seed | before: slowest while down; after the return, s | median, ms | after: the same | median, ms |
|---|---|---:|---|---:|
| 5 | 0.86; 0.81 | 67 | 0.79; 0.87 | 81 |
| 7 | 1.22; 1.65 | 222 | 2.26; 3.60 | 315 |
| 9 | 1.25; 0.74 | 126 | 0.90; 1.16 | 167 |
| 1 | 1.53; 1.90 | 340 | 1.47; 1.82 | 235 |
| 2 | 1.06; 1.50 | 175 | 2.07; 1.80 | 348 |
| 4 | 0.70; 0.56 | 63 | 0.80; 0.51 | 73 |
| 6 | 0.54; 0.73 | 50 | 0.62; 1.17 | 43 |
| 3 | 0.62; 0.47 | 43 | 0.72; 0.39 | 54 |
| 7 again | 0.49; 0.42 | 22 | 0.47; 0.56 | 48 |
| 2 again | 0.74; 0.55 | 54 | 0.86; 0.68 | 58 |
| 9 again | 0.72; 0.39 | 37 | 0.45; 0.39 | 22 |

Seven of the 22 slowest saves after the change were photos from unshaped devices. A photo takes about ten hops in a row, so it feels a loaded machine most. Two of them fetch
its list of hashes, and could go with the first chunks; that was not tried. Seed 6's 1.17 s was a small write of a tablet that came back 0.6 s after the node. It was not traced.

**The shorter patience could stop saving for good.** With nodes that were only slow, each answer came just after the device had moved on. It was ignored, and still
reset the doubling of the patience. In the simulator, with 200 ms on each node's link, half the photos were not saved in 60 s; with 100 ms a refusal was never heeded. Now only an answer
that is acted on resets the patience, payloads are moved once, and the device goes by how long a node last took to ask for one. Those photos take 2.9 s at first and then 2.0 s.

# Holding backlogs back

## The problem

Forty devices came back with 16 MB each, and the nodes had 100 Mbit/s between them. Another space's saves then took 20 s and its syncs 45 s,
and all three nodes were not ready. A node took in up to 256 MiB whatever its links could carry, and a `Pong` comes behind all that is logged.
Devices took the wait for a failure, and offered the same bytes to the other owners.

**The roofline.** Each byte has to cross two of the six links, so 640 MB take 17 s if the devices are spread evenly, and 160 MB take 21 s at 20 Mbit/s.

## What each step gained

One run each on real processes, on a machine with a load of 30 to 90 on 32 cores. The last column's build was not optimised. All had devices that knew no `Wait`.

| 40 devices | 0.10.0's rules | admission | and staging |
|---|---|---|---|
| 100 Mbit/s: longest save; `sync` | 20; 45 s | 1.1; 0.65 s | 0.81; 0.55 s |
| all is saved | 47 s | 59 s | 42 s |
| sent by devices; between nodes, over the backlog | 3.7; 4.1 | 1.1; 3.6 | 1.3; 2.1 |
| 20 Mbit/s: longest save; `sync` | 28; 38 s | 1.2; 3.7 s | 0.78; 0.53 s |
| all is saved | 28 s | 50 s | 34 s |
| sent by devices; between nodes | 3.4; 3.4 | 2.1; 3.4 | 1.7; 2.2 |
| nodes that were not ready | 3 | 0 or 1 | 0 |

With devices that heed `Wait`, at a load of 110 and not optimised:

| 40 devices | longest save; `sync` | sent, over the backlog | all is saved | the busiest link was needed for |
|---|---|---|---|---|
| 100 Mbit/s | 0.56; 0.41 s | 1.08 | 44 s | 19 s |
| 20 Mbit/s | 0.64; 0.64 s | 1.02 | 48 s | 36 s |
| 100 Mbit/s, as photos of 300 KB | 1.05; 0.84 s | 1.00 | 29 s | 20 s |
| disks of 125 MB/s, optimised | 0.26; 0.31 s | 1.00 | 10.8 s | the disk, 5.2 s |

The same, optimised, from `checks/pressure` at a load of 80 to 100:

| scene | longest save; `sync` | sent, over the backlog | all is saved | over the links' time |
|---|---|---|---|---|
| `backlog-100-mbit` | 0.35; 0.32 s | 1.02 | 29 s | 1.65 |
| `backlog-20-mbit` | 0.37; 0.26 s | 1.00 | 31 s | 1.44 |
| `backlog-long-batches` | 0.56; 0.47 s | 1.08 | 15 s | 1.42 |
| `backlog-small-changes` | 0.64; 0.48 s | 0.85, so the scene overstates its backlog | 15 s | 3.95 |
| `memory-512`, with a peak of 254 MiB | 0.41; 0.22 s | | 20 s | |

**The time misses its target,** which is 1.25 times the roofline. At 20 Mbit/s, 22 of the 40 devices had one home, and moving them would cost the bytes that are held.
At 100 Mbit/s the links were idle for half of the time. The likely cause is the machine, whose own delays count as a queue and narrow the windows: in the simulator, a backlog on slow disks takes 1.04 to 1.35 times their time. It has not been measured on an idle machine.

Admission alone made the backlog slower. The old rules called it saved as soon as one co-owner had it, and left the third copies for 13 s more.
Now all three keep up, and each co-owner also passed every batch on to the other, which no `Ping` could prevent in time.

**An import became slower at first.** One device wrote 500,000 small objects. The runs of a row were side by side, at a load of 70 to 110.

| before | new nodes | new devices | both |
|---|---|---|---|
| 50 s | | | 68 s |
| 29 s | 29 s | 28 s | 36 s |
| 45 s | 45 s | 52 s | 48 s |

New nodes alone cost nothing, which points at the window that a `Wait` gives to a sender that is alone. That window is now four times as wide.
Two more rounds then took 0.99 and 1.06 times as long as before, against 1.10 and 1.09 without it. That is near the noise, and the builds differ in other commits too.

## Where offers wait

| option | why not, or why |
|---|---|
| Stop reading the device's socket | It also holds up that device's other spaces, its `sync` and its revocations. |
| Answer `Crowded`, and have it offer again | The bytes cross its link twice, and its later batches lack their parents. |
| Hold them after their quorum check | Their claims to names would stay open for as long, and hold up other writers. |
| **Hold them before it, and tell the device a window** | Chosen. All later steps are as they were. |

## How much to let in

A window of bytes, fitted so that an offer's whole way takes 100 ms more than one and a half times its quickest. A configured rate would be wrong on the day that it matters.

Three wrong guesses:

- **That any timely answer shows the rate.** A disk with a cache took the first 64 KiB at once, the window leapt to 1.7 MB, and a simulated save waited 2.4 s. With growth held to three times what has lately been done, it was 0.6 s.
- **That small writes can start with the same 64 KiB.** Five thousand a second then waited 1.1 s for the window to grow, in a test that allows 0.4. They have 512 KiB.
- **That the quickest answer finds itself.** After a path had gone from 300 ms to 30, the full queue hid that for good. So on a long path it runs dry every eight spans.

A window cannot take back what it has let in. If a link falls from 1,000 to 5 Mbit/s under a backlog, 8 MiB are ahead of everybody for 13 s.

**Which co-owner sets the pace.** If the quicker does, the other drifts behind and loses its devices. If the slower does, one grey node throttles the cluster.
So the slower counts only under a sustained backlog, and only down to half of the quicker one's rate. The other two were not built.

**Sending devices on.** The first rule moved a device whenever a co-owner would give it three times its share. Rates are noisy, and each move costs all that was held: in the simulator devices sent
their backlogs 1.3 to 3.3 times. Now only an idle co-owner gets one, and only if it is faster as a whole or the move is cheap. So a crowd in one space mostly stays at its home, and uses two links of six.
In the simulator, long batches and photos still go up 1.5 to 2.5 times. For long batches, traces show two causes: a co-owner that only stages seems idle and fast, and a sender is moved with its batch half staged.

**Granularity.** With disks of 625 kB/s, one frame from each owner filled an fsync of 0.4 s, and a save waited for two. Splitting offers took that from 0.87 s to between 0.44 and 0.67.
A batch cannot be split: twenty of 740 kB on disks of 1.25 MB/s hold a save for 3.8 s. Nodes took those waits for a stall and sent the devices round, 14 times in all; with time allowed for the write it is 2.5.
Only a stage on the disk would shorten the wait.

## Long batches

| option | why not, or why |
|---|---|
| A `Pong` that waits only for its own space | Cursors, acknowledgements and cuts are each one offset of one log. |
| Forward a batch as "take it from its origin" | Two streams can then wait for each other, and a dead origin holds up the quorum check. |
| **Send the records ahead, and refer to them** | Chosen. It needs no new rule: a reference that fails ends the link, and the next brings the records. |

Staging was meant for long batches only. It also ends the third and fourth crossings, so under a backlog every offer is staged.
A batch with a large payload is not, since it may wait for minutes between its slices and its logging.

## Large payloads

On a slow disk, photos held a simulated save for 9 s, and went up 1.9 times. With requests paced by the disk it was 0.55 s and once. A limit on what is outstanding would let
devices on thin links take all the room, so it is a limit on the rate. At first a request for a lost payload counted too, and a node with 5,000 of those never became ready.

Second copies went latest first, which starves the early ones of a backlog. They now take turns by space.

With fsyncs of 10 ms, 64 jobs in place of 4, and 48 in place of 3 in a copy, took the refill of 4,200 photos from 17 s to 2.7. Uploads went from 336 a second to 540. Both releases made 620 without the delay, so the full machine was the limit, and 1,500 has not been shown.

A refill that began at a giver with 10 Mbit/s took 86 s. It now takes 1.5 times as long as from the fast one. Racing both givers would halve the rate of every refill whose own disk or link is the limit.

## Memory

All budgets are scaled by one figure. That was not enough: with 256 MiB a node still peaked at 363, and at 221 once the allocator gave freed memory back at once. So it does below 1 GiB. With shorter reads for parity too, it was 206.
The longest batch takes 77 MB on each owner, and one such may overdraw its budget, or it could never be saved.

## A runaway space

Quotas would need a figure from the operator. So a space is stopped by its part of the disk, between one and two headrooms from the end. Beside a runaway, none of 36 small spaces then stopped, against 2 to 4.
On a disk below 120 MiB that would leave half of it empty, so there the old rule holds.

## Naming a grey node

The kernel's count of retransmissions would say "loses packets" for certain, but needs `unsafe`, and a way through the TLS streams. Answers that come 190 ms late need neither. They also come from a node that stalls, so the status says both.

# What a change costs a node

**Problem.** Three nodes saved 63,935 small changes a second and refilled at 76,691, against targets of 100,000. Every
owner logs and indexes every change on its one core thread, which also makes all frames for devices.

The benchmark measured only saturation. With a steady phase added (5,000 changes/s, five to an offer), a change took 64 µs of
each core thread, against 13.6 µs at saturation. So there were two problems: the cost of a round, and the cost of a change.

Figures are from `cargo run --release -p instep-server --example saving -- 900000`, unless another run is named, on a
32-core AMD EPYC virtual machine. **Other work kept its load average between 15 and 125**, so only figures in one row or
table compare. [docs/reference/performance.md](../docs/reference/performance.md) has the final ones.

[Saving on more than one core](saving-on-cores.md) goes on from here.

## The cost of a round

In the steady profile 36% of the core thread was going to sleep and waking. Counted from the protocol, one offer caused
about 17 messages between nodes and three fsyncs, and each message woke a core thread twice: when it arrived, and when
its socket had taken it.

- **A flushed frame wakes the core only if its link's window was full** (ee24662). Otherwise the report waits in the inbox.
- **Records that came from a peer wait up to 10 ms** before they are passed on or their acknowledgement is asked for
  (2f1f0c8). No save depends on them. A `Pong` still comes behind all of them that the follower may lack, and a waiting
  reader hurries them. 20 ms was tried first, and broke the test that all owners show a change within 20 ms.
- **Rounds are kept apart while offers overlap.** A plain limit on their rate would have capped a writer that waits for each
  save, so the gap applies only after an overlap.
- **A peer's links run on one thread** (a973738). Tokio's workers wake each other for each task that comes from outside.

`workloads/targets/steady.toml`, cut to 60 light devices and 16 or 20 s. One run each; cores for each node:

| | core thread | peers' threads and disk jobs | their wake-ups a second |
|---|---|---|---|
| before | 0.32 | 0.57 | 7,447 |
| 67f7349: the first three, with a gap of 4 ms | 0.27 | 0.42 | 5,244 |
| gap of 8 ms, rounds begun together, four workers for peers | 0.25 | 0.35 | 4,066 |
| the same with one worker | 0.24 | 0.27 | 3,052 |
| one worker, rounds not begun together | 0.25 | 0.28 | 3,181 |
| one worker, together, gap of 4 ms | 0.27 | 0.30 | 3,721 |

Doubling the gap saves a tenth, and adds its length to the slowest saves, whose target leaves 25 ms in all. So it stays
short. Beginning rounds together is within the noise here; it is kept because it can only shorten a wait.

**A wrong guess:** that the network copies mattered. A change still crosses it more than three times (780 to 940 bytes for
records of about 250, down from about 1,000). The receiver drops a repeat by its batch's origin, so it costs hashing
on other threads and next to nothing on the core. Sending each change only twice needs a `Pong` that can say "once you have
the third owner's log this far", which is a change to the wire format. It was not built.

## The cost of a change

The profile at saturation is made of cache misses. The largest item, finding a key's slot in the index's overlay, was 15 to
21% of the core thread. And the three core threads were only 70% busy: a turn took in up to 4,096 changes from each
source, its messages left only at its end, and a save needs several turns on two nodes.

| tried | result | |
|---|---|---|
| turns of 256 changes, and unsaved changes kept without their bodies | 51,517 to 71,580 saved/s; 13.6 to 11.1 µs | kept |
| guessing the slot in an overlay page, not scanning it (15ba6dd) | 11.1 to 10.3 µs, along with other changes. The first miss on the page remained, and it was most of the cost | kept |
| transparent huge pages | 9.7 and 11.1 µs against 10.0 and 9.8, for a fifth more memory | dropped |
| the feed's history in chunks (9341937) | growing one ring had been 7% of the thread | kept |
| touching the cache lines of 64 lookups before making them | 98,868 and 97,893/s against 91,858 and 93,598 | kept |
| turns of 128 changes, not 256 | 106,020 and 98,371/s against 97,055 and 100,402; threads 87% busy against 81% | kept |

The warming was first judged a failure and taken out (c8c2e38, 67f7349), on one pair of runs at a load of 78. Alternating runs
at a load of 15 showed the gain, and it went back in (d2062fd).

Short turns had a flaw, found by reading and not by a test. A turn takes whole batches of up to 256 KiB, so it can log more
than a commit of fixed size indexes, and during a refill nothing else holds the stream back. A commit now takes at least as
many changes as were logged since the last (2f695a9).

## Large spaces

The cost of a change grows with the space. Each row is one run, and the machine was busy in all three.

| changes; objects | code | load average | saved/s | µs of each core thread | refilled/s | restart under load |
|---|---|---|---|---|---|---|
| 900,000; 300,000 | 2f695a9 | not noted | 121,884 | 7.2 | 131,521 | not noted |
| 3M; 1M | ab2cce7 | 55 to 71 | 85,428 | 9.8 | 98,181 | 0.26 s |
| 9M; 3M, under `perf` | ab2cce7 | 42 to 55 | 70,475 | 12.0 | 91,200 | 0.22 s |

While the last run edited cold objects, about 40% of the core thread went to finding a tree's stub in the index's runs:
14% in the lookup itself, with each run's filter, 7% searching blocks, and most of the rest reading and checking a block
from the file cache. The overlay took 9%, copying 7% and the digest 5%. Nothing warms the runs' filters or blocks.

The rest of this page is from a faster machine: 12 cores of a 32-core EPYC (family 26), with the data in memory and other work
keeping the load average at 20 to 70. The times are for each change on the refilling node's core thread, at 3M changes.

| tried | result | |
|---|---|---|
| lookups in jobs, while a run of changes waits for its round or its turn (bd5f997) | 5.4 to 4.3 µs; saving, 5.4 to 4.7 | kept |
| turns of 512 changes while a node is still reading its peers (1313658) | 4% faster, and 9% under load, side by side | kept |
| remembering which overlay page each key was last found in | finding slots fell from 17% of the thread to 14%, and the time stayed at 4.2 µs | dropped |
| touching the next 64 records' payloads beforehand | 3% faster, but 1% slower under load | dropped |

Nothing waits for a lookup job, so a change that is logged at once, or comes in a run of under 32, is still looked up on the
core thread. That read blocks the thread if the index is not in the file cache, which no run here shows.

5fcfa8f and 1313658 then took turns. The last two rows are single runs, at a load of 60 to 70 and of 30 to 60, so they overstate the gain.

| `saving --` | code | saved/s | refilled/s | its peers' core threads, for each change | refill under 5,000 changes/s | those saves, p99 |
|---|---|---|---|---|---|---|
| `3000000 128 5` | 5fcfa8f | 108,372; 98,414 | 178,279; 161,659 | 2.0 µs | 23.8; 21.5 s | 41; 57 ms |
| | 1313658 | 121,887; 118,096 | 230,036; 198,341 | 0.3 µs | 15.4; 16.7 s | 11; 14 ms |
| `8100000 128 5 4` | 5fcfa8f | 92,468 | 109,799 | 3.1 µs | 81.5 s | 74 ms |
| | 1313658 | 152,488 | 200,741 | 0.3 µs | 47.8 s | 19 ms |

A last run of 1313658 at 3M, as the load fell from 26 to 13, saved 207,179 changes/s and refilled 274,925, or 273,110 under the steady load.

A refill is bound by the one core thread. At 1313658 the overlay took about a fifth of it, the digest 12%, the feed's history 9% and
appending to the log 10%. Beyond three nodes it gets each change from both co-owners, which added about a fifth.

## A refill on a slow core

A wiped owner of 8.1M changes has about 70 s before it breaks the promise. On a quarter of a core that means 2 µs a change.
**This was not reached:** the time fell by a fifth to a quarter.

Other work kept the load average at 35 to 300, and the old code alone measured from 4.3 to 6.0 µs. So the changes were timed in groups,
and the shares below are from profiles of the refilling thread.

| tried | result | |
|---|---|---|
| a large commit's LtHash terms are worked out in a job, or by whoever needs the hash first (b7fe544) | from 13% of the thread to under 2% | kept |
| a filter before each overlay, and searches without branches (d1064f6) | finding slots fell from 18% of 4.7 µs to 13% of 3.1 µs | kept |
| looking ahead again after a flush or merge (ff76af2) | the 2% or so of reading index blocks left the profile | kept |
| knowing a repeat by its id, among the last 8,192 (a draft of 7b9d600) | in a preloaded space, walking histories still took 10% | enlarged |
| the same among 131,072, which takes 4 MiB | 3% | kept |
| counting every repeat as a quarter or a half of a change in a turn | a node caught up sooner than a test of slow peers allows for | only repeats that had to be looked up count less |
| indexing a run of changes to one tree once (d194d1f) | halves the commits for runs of 20. It works only while the feed keeps no history of the space, so not beyond 100,000 trees of a type | kept |
| cheaper clones of heads, comparisons of ids and fitting of first changes | about 2% each in the profile; not timed | kept |
| no history in the feed until the last 128 MiB of a peer's log (201a6a9) | 9% of the thread, and a peak of 0.5 GB in place of 1.3; but see below | taken out (5d4c392) |
| turns of 1,024 changes, and reusing the queue of unsaved changes | 3.9 to 3.7 µs in one run, which is within the noise | dropped |

`saving` edits every object in turn, so it has no runs and finds each tree cold. None of these figures depends on the order of the log.
Each row is one pair of runs against 3488bcb, on 12 cores with the data in memory. Times are µs of the core thread for each change.

| `saving --` | code | the pair ran | load average | refill | saving at full speed |
|---|---|---|---|---|---|
| `3000000 128 2` | 5d4c392 | side by side | 176 to 68 | 6.0 to 4.9 | 5.1 to 4.1 |
| `3000000 128 2 4` | 5d4c392 | side by side | 68 to 58 | 8.2 to 6.0 | 8.3 to 7.4 |
| `3000000 128 5` | 7d7c0a4, without the history | in turn | 84 to 35 | 4.3 to 3.1 | 5.7 to 4.6 |
| `3000000 128 2 4` | 7c70a9c, without the history | side by side | 119 to 44 | 6.3 to 3.9 | 5.8 to 4.7 |

Run in turn, steady saves waited as before: a p99 of 6.1 ms against 6.3. Side by side the new code's was 11 to 13 ms against 6 to 7. It gets to
that phase first, while the old code still fills the cores, which is the likely cause.

**Leaving out the history.** `hot-owners.toml` ran once at 7d7c0a4 with slowed owners, at a load average of up to 315. It settled in 141 s, against
150 s on an idle machine before. The refill took 150 s, with about 37 s of the thread. The owner then turned readers away, and a profile showed
89% of its thread building histories from the index for devices' cursors, a third of that in looking up roots. The old code was not run under that
load, so it may do some of the same. The history was kept again until that rebuilding was [done in a job](core-thread.md#building-history-again), and is now left out (7c4a6c3).

What is left is spread thin: writing to the overlays about a fifth, appending to the log 15%, the feed's history, and waking other threads 6%.
Encoding records off the thread and carrying a stub from placing to indexing were not tried. Halving the rest would take indexing on a second thread.

## Indexing a refill on a second thread

With [history built in jobs](core-thread.md#building-history-again), the feed was left out of a refill again (7c4a6c3). A profile of a wiped owner of 3M objects and 8M changes
was then flat: placing and logging changes 33%, indexing them 31%, and no function above 5% but `memmove`. Indexing was the only part that could leave the thread whole.

| option | |
|---|---|
| a job indexes 60,000 changes at a time in a copy of the index that shares its files, and the store takes the outcome in as one commit (64c575d) | built, and taken out (7d43391) |
| link-time optimisation of the whole program, in one unit | not kept: 3.5 and 3.9 µs against 4.0 and 4.1, side by side on a full machine, for a build that takes twice as long |
| read each space from one co-owner, and only the rest from the other | not built: it would spare the tenth or so that repeats cost, but needs a second pass over each stream, in the code where holes have caused most bugs |
| fetch the heads first, so that digests agree before the content is there | not built: the node could serve nothing sooner, and a device's join takes 15 s, so 60 on a quarter of a core |
| copy a peer's log and index as files | not built: records and stubs hold offsets in their own node's log, which has other spaces between them |

The batches looked good on the shared machine, at a load average of 250: 3.9 µs of the core thread for each change against 6.0, and a peak of 0.6 GB against 1.9. `hot-owners.toml`
with slowed owners settled in 90 s where it had taken 150, which still breaks the promise. Then a0f4fe1 and dc194a1 took three turns each at `saving -- 3000000 128 2 4` on an idle machine.

| | a0f4fe1 | with batches |
|---|---|---|
| refill, changes/s | 226,000, 244,000, 233,000 | 136,000, 139,000, 150,000 |
| core thread, µs for each change | 4.4, 4.1, 4.3 | 3.3, 3.5, 2.9 |

**The wrong guess** was that the core thread's time is the refill's time. The thread was now idle for half of it, presumably behind the one job. That job also did the lookups and the
hashing, which had been spread over many, and each batch had to wait for the flush before it; which of these mattered most was not profiled. `slow-cores.py` hides all this, since it slows the core thread alone, and
so rewards moving work anywhere else. Jobs for each type might have won the time back, for a gain of a quarter at best, and 400 lines in the store's commit path.

No constant factor would keep the promise in any case. A refill copies the space's whole history, which only grows.

## Many peers

From 3 to 30 nodes, at the same load for each, the core thread went from 66% busy to 91%. The cause is the number of messages. Between
three nodes, a dozen changes share each round, shipment and acknowledgement. Among thirty, the same changes are spread over 29 links, and few
share anything. In a profile of 30 nodes, handing frames to the links took 16% of the core threads and taking inputs 12%.

These were counted in the in-memory cluster of `crates/node/tests`, with 3,000 single changes a second and 30 spaces for each node.

| messages for each change (bytes) | 3 nodes | 10 nodes | 30 nodes |
|---|---|---|---|
| before | 0.7 | 3.9 (1,085) | 6.7 (1,122) |
| no `Ship` only to move the cursor of a busy link | | 3.9 (1,085) | 6.4 (1,119) |
| that, and every `Ping` says how far its sender has every log | | 2.7 (677) | 5.5 (1,244) |
| that, and a `Ping` names only the logs that its peer could have passed on (7904367) | 0.7 (532) | 2.7 (618) | 5.5 (818) |

Each stream also searched the 32 MiB of kept shipments for every one of them, which was 2 to 3% of the thread. It now looks among the newest
first (0c97b57). The time that all this saves was not resolved: like runs on the busy machine differed by more.

Most of the gap remains. Pinging one co-owner, and the other only if that is slow, would save about a fifth more, by estimate. It has since been
built, with a fall-back for a slow peer: see [Saving with one co-owner](relays.md#saving-with-one-co-owner). Its effect on capacity has not been measured.

# Timing the main job

[The baseline](baseline.md) ran on a machine busy with builds, where real tablets waited up to 300 s. That could not tell
the system's limits from the machine's, so the job was timed again on an otherwise idle 32-core machine.
[docs/reference/performance.md](../docs/reference/performance.md) has the current figures and commands.

## Two full-size runs

| | 1750db8, `variants.toml`, seed 2 | f190bd3, `headline.toml`, seed 1 |
|---|---|---|
| real tablets, median and maximum | 12.1, 13.7 s (52) | 12.5, 16.5 s (78) |
| light devices, median and maximum | 26.6, 29.9 s (1,948) | 12.1, 16.7 s (2,922) |
| no cursor, maximum | 15.1 s (4) | 28.6 s (6) |
| longest save | 2.1 s | 0.73 s |
| longest stub lag of a tablet that stayed online | 1.5 s | 16.4 s |

The first run nearly met the target only because it was unfair. The feed's scheduler favoured devices that write, and only
the real ones do. So 26 measured tablets went ahead of 974 unmeasured ones. The light devices' own waits gave it away.
With that fixed, and with fewer and larger frames for a crowd (9627a8d), the crowd is through in little more than half the time,
and the measured tablets are slower. Always read `light_step_ms` beside `step_ms`.

The runs also differ in seed, cycles and extra groups, so the table does not isolate one change. The doubling of the wait
with no cursor, and the stub lag, are explained [below](#reaching-the-link).

## Against the baseline

A baseline run takes 25 minutes, so the two commits took three turns each at `scaled.toml`. The chosen measure, the slowest
real tablet, showed no gain: medians of 9.2 s (8.9 to 9.8) for the baseline and 9.5 s (9.4 to 10.2) for f190bd3. On an idle
machine and in a tenth of the objects, the baseline does not collapse. It leaves the light devices for 24 to 26 s and the office's saves for 45 s,
against 10 s and 0.1 s now. The scaled job is easier than the full one, as fewer distinct trees change, so its 9.5 s does not meet the target.

## Where the time goes

In the first run, tablets with no type selected took 10.7 to 13.3 s, though their link needs 4 s, and an unshaped tablet
took 5.4 s against 2.7 s alone. Selected content arrives close to its floor. So the rest is spent waiting for the two
surviving nodes to serve stubs, not on the link. That is an inference; these runs were not profiled.

## Reaching the link

A profile of one cycle at 37db3e3, on a busy machine, gave the two surviving core threads 60 to 75% of a core. Of that, a quarter
went to allocating frames and copying shared runs into them, and 6% to finding cursors in the history. So the threads were not
quite saturated, but each turn of the queue of 500 connections took long, and whatever needed many turns waited for all of them.

| step | what it did |
|---|---|
| frames point at shared runs (9c1c725) | took out the copy |
| a turn is 64 KB, not one frame (2444937) | a comparison gets several answers in a turn, and a device's small frames share one socket write |
| every eighth entry's offset in an array of its own (2444937) | a search touches a few cache lines, not twenty |
| pacing by the last beat (e5d54ab) | ended the stub lag; see [feed.md](feed.md) |

The second and third were timed alternately against the first, on an idle machine: one cycle at 3M objects, seed 1, from cached
spaces, with 8 real tablets among the 1,000.

| slowest of | 0f7ed75 | 2444937 |
|---|---|---|
| 8 real tablets | 10.2, 11.5, 10.2 s | 11.1, 10.1, 10.9 s |
| 992 light devices | 9.9, 9.9, 9.9 s | 10.3, 10.2, 9.9 s |
| 2 tablets with no cursor | 19.4, 16.2, 17.7 s | 15.8, 16.0, 15.7 s |

So the crowd was at its links' rate before the turns changed, and those helped the comparison alone. The first step was not
timed by itself, and these runs had fewer real tablets than the earlier ones, so its share of the gain is not known.

In those runs what remains is the link. A tablet takes about 23.5 MB, since the space goes on changing while it catches up. That is 9.4 s, and
connecting takes 0.3 s, twice if its node dies.

**Taking them for the result was a mistake.** They had 8 real tablets and one cycle, to be quick. `headline.toml` itself, with 26
and three cycles, was run only at the end, and gave a p99 of 16.6 s over six seeds.

| seed, at 12ad178 | 6 | 1 | 4 | 3 | 5 | 2 |
|---|---|---|---|---|---|---|
| seconds that the machine's processors waited for their host | 17 | 29 | 61 | 62 | 65 | 148 |
| slowest real tablet | 12.4 s | 14.2 s | 13.2 s | 16.1 s | 13.2 s | 16.9 s |
| slowest light device | 12.6 s | 14.5 s | 13.4 s | 16.1 s | 13.3 s | 17.1 s |

One more run was profiled in each of its crowds (ab2cce7, seed 1, cached spaces, 2.5 cores of other work). Its median was 10.3 s and
its slowest tablet 12.4 s; with no cursor, 22.1 s. The shares are of the whole machine, and were alike in the two crowds read.

| share | spent on |
|---|---|
| 29% | the 32 real devices: applying, signatures, look-ups |
| 24% | the runner's links and light devices; over half of it copies bytes from buffer to buffer |
| 10% | the runner's writes, and its probes of what devices claim |
| 8% | the nodes' TLS and sockets |
| 5% | the two core threads, the busier at 80 to 93% of a core: building runs that changes have spoilt, and scanning for comparisons |
| 8%; 13% | other work; idle |

So the machine is nearly full, mostly with what would be 1,000 separate tablets, and the core threads have little to spare when it
slows them. Which of the two gives way first was not separated. A comparison suffers most, as it needs hundreds of turns on that thread.
Not tried: devices on other machines than the nodes, answering comparisons on other threads, patching a spoilt run in place of
building it again, and fewer copies in the runner's links.

Two ideas were dropped. Giving a device that has only changed nodes the class of those in step needs a measure of "nearly in
step", and a count of changes is wrong on a thin link; turns in bytes made it needless. A spare connection during a catch-up
would save 150 ms of the 270 to 305 ms that a change of node takes, for a second handshake on every return.

## Under 12 s

Comparisons were then moved off [the core thread](core-thread.md) and cut to two scans, and [the runner's links](workload-runner.md) made cheaper.
5fcfa8f and d1b2caf took three turns each at the whole of `headline.toml`. The slowest
tablet went from 12.3–15.6 s to 11.3–11.6 s, and with no cursor from 21–25 s to under 13 s. The steps were not timed one by one, so the product's share of the first gain
and the runner's are not separated. Node CPU rose by 3%.

| measure | 5fcfa8f | d1b2caf |
|---|---|---|
| time to step, median | 11.3, 12.6, 10.9 s | 10.5, 10.4, 10.2 s |
| time to step, slowest of 78 | 12.3, 13.4, 15.6 s | 11.6, 11.3, 11.5 s |
| time to step with no cursor, slowest of 6 | 20.7, 22.4, 25.2 s | 12.8, 12.9, 12.7 s |
| CPU of the three nodes | 702, 675, 687 s | 722, 706, 705 s |
| time that the machine's processors waited for their host | 20, 25, 89 s | 44, 16, 20 s |

On a machine with faster cores and its data in memory, 5fcfa8f took 9.9 and 10.5 s in single cycles. So its miss was one of processor time, and nothing measured on that machine is quoted for this target.

The baseline's second set of turns, against b81f24b at `scaled.toml`, gave these for seeds 1, 2 and 3. [Performance](figures-0.5.0.md#against-the-baseline) has the third.

| measure | baseline | b81f24b |
|---|---|---|
| time to step, slowest of all 1,000 | 25.5, 24.8, 25.3 s | 10.1, 8.6, 8.5 s |
| the same, of the 26 real tablets | 8.9, 9.3, 9.0 s | 9.9, 8.5, 8.5 s |
| time to step with no cursor, slower of 2 | 10.0, 10.4, 10.5 s | 12.2, 9.9, 9.8 s |
| the office's saves, p99 | 41, 58, 58 s | 0.18, 0.07, 0.09 s |
| CPU of the three nodes | 534, 595, 601 s | 228, 226, 213 s |

## Over 12 s again, and a node's memory

Four seeds at 80e38f6 gave a p99 of 12.5 s. Seeds 1, 2 and 4 were as before, with slowest tablets of 11.3 to 11.5 s. Seed 3 had nine samples of 12.0 to 12.5 s, and its processors waited 70 s
for their host. That fits the earlier finding that the machine is nearly full. No change since d1b2caf aimed at this job, but the two were not alternated, so a regression is not ruled out.

One node also peaked at 2.05 GB, against a limit of 2 GB and 1.81 before. Seed 1 was run again on the faster machine, with each node's memory read every 5 s and its page faults sampled.

| when | resident memory of the three nodes |
|---|---|
| the space has just been filled | 1.43 to 1.60 GB |
| the devices have been loaded, and play begins | 1.29 to 1.34 GB; 1.79 GB on one node, which was also the one to grow while they loaded |
| 10 s into play, the peak of that node | 1.86 GB |
| a minute into play | 1.26 to 1.52 GB |
| in a crowd | about 0.1 GB more |
| a node that has been restarted | 0.22 to 0.32 GB |

So the peak is what loading leaves behind, not the crowd. Filling takes the feed's history, whose budget is 768 MiB, through every change of the space. Of one node's page faults, 31% were in the
index's overlay, 22% in the log's buffers, 16% in that history and 11% in the queue of unsaved changes; these count memory that was freed again too.
[Leaving the history out of a refill](write-path.md#a-refill-on-a-slow-core) took its peak from 1.3 to 0.5 GB, but had to be taken back.

A smaller budget was not tried, since ten minutes of the headline's changes need about all of it. But nobody has a cursor from this node for a type
that no device has followed here, and [a job can build the history](core-thread.md#building-history-again) if one comes from elsewhere. Such types now share a sixth of the budget, which is over two
minutes of those changes. At first this went by space, and one node stayed as large as before: the session that granted the roles had counted.

| one cycle of `headline.toml`, with 8 real devices and no large payloads; one run each | a0f4fe1 | with the sixth |
|---|---|---|
| resident memory when the space has just been filled | 1.52 to 1.59 GB | 0.66 to 0.87 GB |
| peak of each node in play | 1.43, 1.51, 1.75 GB | 0.64, 0.76, 1.28 GB |

A fill that a device follows still takes the whole budget. A tablet that comes after ten minutes to a node that nobody has followed now waits for a rebuild.

## What limits a save

The target is one round trip and 25 ms, so 85 ms in `steady.toml`. Each row is three alternations on an idle machine.

| tried | tablets' save p99 | node CPU |
|---|---|---|
| 37db3e3, and then 1862207 | 102, 89, 92 ms; 88, 87, 85 ms | 134–142 s; 75–81 s |
| selected types gather for 80 ms (381fceb), and then 60 ms (8b91b0e, kept) | 86, 87, 87 ms; 87, 86, 87 ms | 74–80 s; 81–87 s |
| 4 ms between a node's rounds (kept), and then 2 ms | 91, 91, 86 ms; 88, 86, 86 ms | 73–87 s; 80–96 s |

The guess was that verdicts wait behind the feed's bursts on the thin link, so that smaller bursts would help. They did not,
whatever the message of 8b91b0e says; 60 ms stays because it takes 20 to 30 ms off the content lag. The office, on an unshaped link,
has a median of 11 ms and a p99 of 24 to 28 ms, so the whole allowance is spent before the link: the device's fsync, a round between
two nodes, and their fsyncs, on one disk and 32 cores that three nodes and 1,100 devices share. Halving the wait between rounds gains
about 1.5 ms for a tenth more CPU, and was not kept.

## A wrong guess

Real tablets' widenings ranged from 12 to 41 s, and seemed to slow as the run went on. But a report's samples are sorted, not
in order of time. The cause was in [the runner's links](workload-runner.md).

## Long saves in 0.5.0

Four seeds at 7d43391 gave no report. The first two passed a limit of 620 s, on a host for which they waited 191 and 118 s, and in the other two the nodes did not become ready, perhaps
on a disk that the first two had left full. Seed 1 then ran at 4066469 in 511 s, with 158 s of waiting. It broke no promise.

| measure | seed 1 at 80e38f6 | at 4066469 |
|---|---|---|
| time to step, slowest of 78 | 11.5 s | 13.5 s, with a median of 11.8 |
| longest save after each kill; after each return | under 1 s | 9.1, 6.0, 10.5 s; 29.5, 2.9, 13.6 s |
| save p99 of the office; of the tablets | | 6.2 s; 0.34 s |
| peak memory of a node | 2.05 GB | 1.56 GB |

**The cause is not known.** Long saves have now shown three times, always at 3M objects and short of processor time: here, [with slowed owners](real-machines.md#slow-owners-before-refills-were-copies), and
[after history was first built in jobs](core-thread.md#the-feed-in-a-crowd). Where it is known, they were those of the device that selects everything and writes most, and with slowed owners its local writes waited
too, for up to 2 s, while the owners' threads were mostly idle. One pair of `scaled.toml` with processors to spare showed no difference from 0.4.0: 0.5 s against 0.7. Nor did this seed at 7d43391 on the faster machine, in memory:
9.5 s at the median, 11.9 at most, and no save over 0.7 s. Four runs that mixed old and new devices and
nodes, on 8 cores each, were all too starved to compare.

| suspect | why |
|---|---|
| a pending object's changes are dropped past the stash's room, and pulled later (45e67d9) | a device that has fallen behind gets more work |
| a device turns sooner from a silent node (6a81143) | changes that reach another owner ahead of their parents rest with a growing pause. The first sighting was before it |
| sessions wait for rebuilt history (ba03147) | but no node had been restarted before the first kill |
| saving with one co-owner (8424fa9) | the first sighting was before it |

## 0.9.0 against 0.8.0

`tools/coming-back.sh headline` at full size on a quiet machine of 32 cores, alternately at 05f3fbe2 and f047549d, on seeds 7310 to 7312. No run broke a promise.

| | 0.8.0 | 0.9.0 |
|---|---|---|
| the crowd's p99 | 6.68, 6.05, 5.65 s | 5.90, 5.85, 5.87 s |
| work orders at p99 | 2.2 to 2.6 s | 1.2 to 1.7 s |
| the nodes' core-seconds | 205, 195, 199 | 230, 209, 206 |

So the time to step is within the old range, and misses 5.7 s. The median is 5.1 to 5.2 s, and the machine was up to 83% busy.

## After retention, erasure and local changes of map

Three more alternations, at 40a52ad2, are in [the page of that time](performance-0.8.0.md#the-main-job). The crowd's p99 overlaps 0.8.0's, so no gain is claimed for a minute away.
Saves are slower at p99 in every pair, which they were not at f047549d. That has not been profiled. Sign-offs are current later, 2.5 s against 1.8, as work orders now go first.

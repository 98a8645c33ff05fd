# What the headline space costs a tablet

**Problem.** At 55a8276 the tablet benchmark missed on memory, CPU, flash, disk and the time of local calls, and a
catch-up and a join were both slower than their targets.

Filling a cluster takes minutes, so most figures here come from one kept cluster of 3M objects with no writes going on,
and copies of a tablet that had missed 60 s (20.6 MB). The benchmark's stages ran on them one at a time. The machine had 32
virtual AMD EPYC cores **and a load average of 35 to 120 from other work**, so the tails of latencies say little. Rivals
took turns. A range is two to five runs, and anything else is one.

## Where it stands

Two runs each of `cargo bench -p instep-device --bench tablet`, on 8 of 32 virtual AMD EPYC cores that are faster than those of
the other sections. The nodes were in memory and the tablets on the disk. Other work kept the load average at 10 to 115, and
used the same disk, so the tails of latencies say little. "After" has 3218bb0, 59334ae, 26fdb76 and a15b254.

| measure | target | 5fcfa8f | after |
|---|---|---|---|
| peak memory: joining | 64 MB | 58 to 64 MB | 53 to 56 MB |
| the same: catching up, comparing, widening | | 51 MB at most | 54 MB at most |
| the same in a batch of 20,000 writes | | **88, 89 MB** | 52, 53 MB |
| CPU in step, over 450 s | 10% | 7.1, 7.6% | 7.6, 7.8% |
| CPU for the catch-up | 2 s | 1.80, 1.91 s | 1.67, **2.06 s** |
| flash in step, over 450 s | 5× | 4.65, 4.91× | 4.66, 4.66× |
| flash in widening, with a merge of all stubs | 5× | **6.35, 6.38×** | **6.45, 6.43×** |
| disk at the end of a merge, against the content at the cycle's end | 1.3× | **1.46, 1.44×** | **1.48, 1.44×** |
| read p99: in step | 1 ms | **1.1**, 0.24 ms | 0.43, 0.32 ms |
| read p99: catch-up | 1 ms | **2.6, 1.5 ms** | 0.57, **2.7 ms** |
| read p99: widening | 1 ms | **24, 3.9 ms** | **2.8, 5.9 ms** |
| read p99: batch (about 300 reads) | 1 ms | **126, 93 ms** | **4.0, 4.4 ms** |
| write p99 in step (a bare fsync's, timed afterwards) | + 1 ms | **41** (1.4), 2.2 (1.6) ms | **15** (1.1), 3.8 (5.8) ms |
| write p99 while widening (a bare fsync's meanwhile) | + 1 ms | **21, 8.7 ms** | **6.0** (1.6), **14** (2.6) ms |

The catch-up's CPU has not changed: five alternating runs from one copy of a tablet took 1.83 to 2.13 s before and 1.85 to 2.02 s
after. It is near the target here because of the processor. At a load average of about 15, the read p99 of such runs was 0.5 to 0.6 ms.

## Where it stood

Two runs of `cargo bench -p instep-device --bench tablet`, with writes going on and the tablets on the real disk. The device's
code is the same in both, but for small changes to the overlay. The first had older nodes, on that disk; the second had its nodes in memory.

| measure | target | c966df9, load 18 to 25 | 12ad178, load 88 to 176 |
|---|---|---|---|
| time to step after 60 s away | 2 s | 1.04 s | 1.31 s |
| join, two tablets | 20 s | 16.3, 17.0 s | **20.03, 20.03 s** |
| peak memory: joining; any later stage | 64 MB | 59, 60; 49 MB | **67, 73**; 50 MB |
| the same in a batch of 20,000 writes | | 89 MB | 87 MB |
| CPU in step, over 450 s | 10% | 9.1% | 9.4% |
| CPU for the catch-up | 2 s | **2.44 s** | **2.53 s** |
| flash in step, over 450 s | 5× | 4.68× | 4.60× |
| flash: join; catch-up; compare; widening | 5× | 4.5; 3.4; 3.0; **6.3×** | 4.5; 3.1; 3.3; **6.3×** |
| disk: after widening; after 450 s in step | 1.3× | 1.13; 1.16× | 1.14; 1.15× |
| disk at the end of a merge, against the same content | 1.3× | **1.44×** | **1.52×** |
| read p99: in step; catch-up | 1 ms | 0.44; 0.99 ms | **2.3; 4.7 ms** |
| read p99: compare; widening; batch | 1 ms | **1.9; 3.3; 130 ms** | **3.1; 6.8; 144 ms** |
| write p99 in step, and a bare fsync's | + 1 ms | 3.5 and 4.7 ms | 7.8 and 13.1 ms |
| write p99 while widening | | 18 ms | 21 ms |

The bare fsync is timed after the writes, and its tail moves more than a millisecond between the two, so that row is weak
evidence. The medians were 1.03 and 0.48 ms in the first run. Widening probably had the merge of all stubs in both runs: the
200 MB would be 2.3× of its 6.3×.

## Catching up

Two fifths of the profile was looking up old stubs, all under the lock. A lookup probed a filter in each of 22 runs, waiting
for memory each time, and then read a block.

| version | time | CPU |
|---|---|---|
| before (37db3e3) | 2.3 to 3.8 s | 2.5 to 3.2 s |
| a frame's job takes all its keys through one run after another; slices end when a caller waits (76a9e00) | 1.1 to 1.4 s | 2.3 s |
| and no branch or copy for each key and run (7c8b7dc) | 1.2 to 1.4 s | 2.1 to 2.2 s |

What the job finds may be out of date when its turn comes. It counts only if no overlay has the prefix, no run has been
installed since, and no damage has been met; otherwise the store looks again.

The guess was that overlapping the waits would take a third off the CPU. It took a fifth, and the rest of the gain in time is
from using other cores. What remains is flat (a profile of the second version):

| share of the process | spent on |
|---|---|
| 18% | one 1 KiB read for each stub. A frame has one stub for every 20 blocks or so (an estimate), so reads cannot be joined |
| 13% | signatures, in batches |
| 9% | the digest: two 2 KiB hashes for each stub |
| 9% | searching filters and blocks |
| 7% | the overlay |
| 6% | copies, mostly of steps from the job's core to the driver's |
| 10% | the benchmark's own reads, which its CPU figure leaves out |

Fetching the overlay's slots for 16 stubs at a time, as nodes do, gained nothing that showed: the driver's thread took 0.73 and 0.84 s
with it, and 0.82 and 0.73 s without. It was taken out again.

Not built: looking up many frames at once, which would let reads be joined but helps only on a link so fast that frames
queue; and mapping the runs into memory, which needs `unsafe`.

## Memory

A join peaked at 66 MB, and at 41 MB with `MALLOC_MMAP_THRESHOLD_` fixed. So 25 MB was glibc's: each freed overlay raised the
size below which it keeps memory. A library cannot choose the app's allocator. An overlay now reserves 33 MiB of address
space once it passes 128 KiB, so it never moves and is given back whole. Joins then peaked at 49 to 53 MB, and at 60 MB with writes going on.

On a starved machine they still reached 73 MB. Each of eight job threads kept some megabytes of freed steps in its own allocator
arena. Batches are now prepared on two threads, and a step is a third of the size (3218bb0). A join on two cores beside four busy
loops peaked at 63 MB before and 49 MB after, in one run each. A join on a very slow disk was not measured.

## Disk

A tree took 146 bytes against the 100 that the target counts. Its skip record held the id, which the root hashes to, and an
author's whole key.

| option | verdict |
|---|---|
| share authors within a block | Not built. It would do well on the workloads, which load everything under one author, and do nothing for a thousand. |
| merge sooner | Not built. It trades disk for flash, which has no room. |
| **key the record by prefix; name the author by four bytes** (6aadac8) | 94 bytes a tree, for any number of authors. A tablet took 556 MB after a join; the old layout took 698 MB after a join and 45 s in step. It needs format 2. |

One author's entry can now stand behind millions of records, so it is stored in two tables. The first version deadlocked: it
looked the author up from inside a lookup in the same run. Testing trees that share a prefix took a real collision, which a
birthday search found in about half an hour of one core.

## Flash

The old figures of 6.4× in step and 13× comparing were of short windows. Without a large merge a catch-up writes 3.1× and a
join 4.4×. A merge of all stubs writes over 200 MB, pays for some seven minutes of updates, and lands in whichever stage
is running. The benchmark therefore also keeps a tablet in step through a whole cycle. Merging one range at a time would even this
out, and spare the disk the second copy that a merge holds. That needs runs that are split by range, and was not built.

Widening without that merge writes 3.95×. Its 413,000 stubs are 28% of what brings a merge on, so its fair share is about 4.6×.
The second copy is on the disk for under 1% of the time: the p99 over a cycle is 1.19×. The ways out, none of them built, and
their figures only estimates:

| option | verdict |
|---|---|
| put the merge off until widening is over | It moves the bytes out of the measurement, and saves none. |
| leave bulk content out of the commit log | Saves about 1.4× in widening. But a commit could then reach the disk before its content, so opening would have to check for that, in a new format. |
| merge by range of keys | Meets the disk target. The format has no runs that share a generation, and the count of damaged blocks is by whole merges. |
| keep runs small, and prune one at a time | Needs no new format. But every run then needs a filter and every lookup probes all 24, and flash in step would come to about 5×. |

## Local calls

Timing every hold of the lock showed:

| hold | before | now |
|---|---|---|
| a slice | 96 stubs, with their reads from the disk | ends after 32 once a caller waits. Slices of 1,024 made commits of 1 ms, so they have 256 at most |
| an answer in a comparison | 2.2 ms, 671 times | in a job, on a snapshot of the range (33923ea). The median read fell from 0.5 to 0.1 ms, and the comparison is no faster |
| copying commits for their fsync | 1 ms for each megabyte | only what is not yet written |
| a step of the scrub | | 0.6 ms, and no longer together with a step over payloads |
| a sweep for pending trees | 0.8 ms | the same |
| a batch of 20,000 new objects | 195 ms | slices, and a last step of 0.5 to 1.1 ms |

A writer now does its own fsync, which spares it two hand-overs between threads: the median write went from 2.0 to 1.5 ms, beside a
bare fsync's 0.9 (400,000 objects at the full write rate). Its fsync still covers whatever has been received since the last.

### A long batch

A batch has to appear all at once, and was one hold of the lock. Its bytes were in memory five times: as edits, the commit's
draft, the log's tail, the overlay, and the copy for the fsync.

| option | peak memory | longest read | verdict |
|---|---|---|---|
| before | 86 to 89 MB | 100 to 134 ms | |
| write the commit before its fsync, which then needs no copy (3218bb0) | 68 to 70 MB | 117 to 123 ms | Not enough. |
| make it durable first, then show it in slices | | | Not built. A reader could see half a batch. |
| **store slices under a mark, and build the outbox's side apart** (59334ae) | 56 to 60 MB | 4 to 5 ms | Nobody knows a new object's id yet, so nothing else can touch it meanwhile. |
| and retire, offer and cover in short slices (26fdb76) | 52 to 57 MB | 3 to 11 ms | Holds over 0.4 ms went from a median of 1.2 ms to 0.56. |

In the second and fourth rows the device first fetched 20,000 to 100,000 objects, and in the others it had 17,000. Counted in the
thread's own CPU time, the longest hold left is 2.9 ms, and a few in each batch pass 1 ms, so the p99 of 300 reads still misses.

A release that knows no marks would take the records under one for the outbox, and give out numbers inside its range. So the
records' version is 2 while a mark exists, and 1 again afterwards.

Changes to existing objects are still made in the last step, under the lock. Their parents can move while the batch is stored, and
so can their trees' entries, which the part built apart would have to follow.

### A write beside bulk work

A write's fsync covers what was received before it, and waits for the one that is running. Widening without a large merge, six
alternating runs each, with about 115 writes in a run:

| version | write p99, median of runs | longest write, median | a bare fsync's p99, median |
|---|---|---|---|
| before | 3.8 ms | 8.7 ms | 1.7 ms |
| content and runs synced a megabyte at a time, not 16 and 8 | 4.2 ms | 5.1 ms | 1.4 ms |
| **and commits every 128 KiB for 10 s after a write** (a15b254) | 2.9 ms | 3.8 ms | 1.3 ms |

The last change alone did nothing for the p99, since the tail was then a flush's. The two cost about 4% more CPU and 1% more flash in
widening. What is left is mostly the second fsync. A log of their own for local writes would not avoid it: a write's parents have to
be durable too.

## Going backwards after a crash

Commits stayed in the process's memory until their fsync, so a killed process, not only a power cut, came back up to a second
behind what it had shown.

| option | verdict |
|---|---|
| **write received commits before showing them, and fsync later** (790b345) | Closes it for the death of a process. The bytes were going to be written anyway. |
| fsync before showing | Not built. Under the lock every read would wait for fsyncs, which alone took over 1 ms at p99. Outside it, reads need a second, older view of the index, the outbox and the counts. |
| log and fsync each frame before applying it | Not built. It adds 1× to flash and an fsync to every change's lag, and opening would have to replay frames. |

So a power cut can still take back a second of received data. It never takes back a local write, anything shown before
one, or anything that `sync` returned for.

# What the headline space costs a tablet

**Problem.** At 55a8276 the tablet benchmark missed on memory, CPU, flash, disk and the time of local calls, and a
catch-up and a join were both slower than their targets.

Filling a cluster takes minutes, so most figures here come from one kept cluster of 3M objects with no writes going on,
and copies of a tablet that had missed 60 s (20.6 MB). The benchmark's stages ran on them one at a time. The machine had 32
virtual AMD EPYC cores **and a load average of 35 to 120 from other work**, so the tails of latencies say little. Rivals
took turns. A range is two to five runs, and anything else is one.

## Where it stands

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

Not built: looking up many frames at once, which would let reads be joined but helps only on a link so fast that frames
queue; and mapping the runs into memory, which needs `unsafe`.

## Memory

A join peaked at 66 MB, and at 41 MB with `MALLOC_MMAP_THRESHOLD_` fixed. So 25 MB was glibc's: each freed overlay raised the
size below which it keeps memory. A library cannot choose the app's allocator. An overlay now reserves 33 MiB of address
space once it passes 128 KiB, so it never moves and is given back whole. Joins then peaked at 49 to 53 MB, and at 60 MB with writes going on.

On a starved machine they still reach 73 MB. The likely cause, not profiled, is that jobs fall behind until both overlays and 4 MB
of commits are full. Pausing the inbox when the second overlay is half full is the next thing to try. A large batch
now peaks higher than the 67 MB measured at 55a8276, and why was not found.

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

## Local calls

Timing every hold of the lock showed:

| hold | before | now |
|---|---|---|
| a slice | 96 stubs, with their reads from the disk | ends after 32 once a caller waits. Slices of 1,024 made commits of 1 ms, so they have 256 at most |
| an answer in a comparison | 2.2 ms, 671 times | in a job, on a snapshot of the range (33923ea). The median read fell from 0.5 to 0.1 ms, and the comparison is no faster |
| copying commits for their fsync | 1 ms for each megabyte | only what is not yet written |
| a step of the scrub | | 0.6 ms, and no longer together with a step over payloads |
| a sweep for pending trees | 0.8 ms | the same |
| a batch of 20,000 writes | 195 ms | the same |

A batch appears all at once, so it is one hold of about 10 µs a write. Slicing it needs the outbox's side built apart and
swapped in. Its 9 MB commit, and the 85 holds of 1.3 ms that settled it afterwards, would still miss the target, so this was not built.

A writer now does its own fsync, which spares it two hand-overs between threads: the median write went from 2.0 to 1.5 ms, beside a
bare fsync's 0.9 (400,000 objects at the full write rate). Its fsync still covers whatever has been received since the last.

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

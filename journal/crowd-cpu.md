# The processor in the crowd: the runner and the tablets

**Problem.** When 1,000 tablets return on one machine, the machine is full, and the time to step is what the processor allows. Over the 12 s of one
crowd at 6d7ed45, the runner's process took 112 core-seconds: the real devices' own threads 29, their jobs 25, light devices 24, probes 23, writers 5, and the rest 6.

All figures are from 32 virtual cores of family 26, **at a load of 35 to 150 from other work**, where the same work took between 1 and 1.6 times as long
from one minute to the next. So versions ran side by side, and a small gain is a difference between profiles, scaled by arithmetic that did not change.
Gains under 5% are rough.

## Does the receiving side hold up the link?

No. With the space of the main job, 6 real tablets and 150 light ones:

| the runner's threads | real tablets, median and slowest | light ones, median |
|---|---|---|
| have cores to spare | 5.40 s, 5.42 s | 5.37 s |
| share 6 cores with 12 busy loops | 5.43 s, 5.56 s | 5.67 s |

A light device applies nothing, so about 30 ms lie between a real one's last byte and the end of its `sync`. The guess had been that hand-overs between
the driver and its jobs would stall a starved tablet. Four frames are prepared ahead and 2 MiB may wait, which is enough. What counts is only the CPU that
the crowd takes from the nodes and from itself.

## The runner

| change | gain by itself |
|---|---|
| a probe looks its 260,000 trees up, where it listed all 3M (`Space::entries`) | six probes: 5.2 to 2.1 core-seconds |
| it reads them from a snapshot, on a thread of the lowest priority | about the same CPU, of which an estimated two thirds now yield to everything else and hold no lock |
| the latest 2,000 are read type by type, since a change of type makes the device search all types | not measured |
| watched trees are read under one hold of the lock for each event, and the search of the preload guesses | 1.4 to 0.6 core-seconds |
| a light device's link moves pieces of 40 ms, not 10 | 600 light devices: 12.4 to 10.0 core-seconds, where the other threads differed by 6% |

The same trees are checked, and now as they were just after the claim, where a listing came to the last of them most of a second later. The probe for the selected
types had also run under the device's lock in the middle of its catch-up.

[An earlier trial](runner-costs.md) of longer pieces had found nothing. It was timed over a whole run, much of which is in step, with frames far shorter than a piece.

A light device now takes about 0.8 ns a byte while it catches up. The socket's copy, with TCP, and the decryption are half of that.

**Failed: leaving bytes in the socket until they are due.** The guess was that the copy into a piece, which has left the cache by the time that it arrives, was most of
the copying. Counting bytes with `FIONREAD` and reading them at their arrival spared that copy, a task and two queues. It gave 6.6 core-seconds against 7.4 while the
other threads also differed by a tenth, and was dropped as a second shaper for too little. The copies that cost are the several within the cache, in TLS and framing.

## The tablet

To leave out the threads and the network, one catch-up and the 45 s after it were recorded, and played to a replica on one thread that also ran its jobs. That took
0.97 s for the catch-up and 3.2% of a core in step. In the crowd the same catch-up takes roughly 1.5 s: the rest is shared caches, waking threads, and fresh pages, which this VM makes dear.

| roofline of one catch-up | amount | ms, of 1,230 under the profiler |
|---|---|---|
| signatures: one square root and about 35 additions of points each | 36,000 | 290 |
| digest: 2 KiB of BLAKE3's output for each old and each new entry | about 500,000 | 150 |
| ids of changes, and zstd | 36,000; 6.7 MB | 45 |
| reading and checking the index once, to find briefly named trees | 220 MB | 45 |
| writing commits, content and runs | about 60 MB | 60 |

So half is needed whatever the code does, and the other half is flat: but for copying and the kernel's fresh pages, no function has more than 4%.

| change | gain by itself, of a catch-up |
|---|---|
| a term of one head is hashed in one call, without a hasher of 2 KB to set up and wipe | 2 to 3% |
| each run passes over its unwanted entries in place, so that 3M are no longer merged to find 220,000 | 6% |
| new heads for a skipped tree go straight from what the job found into the index, without three lookups in the cache | 4 to 6% |
| one zstd decompressor for each thread. Making one runs `cpuid`, which a hypervisor traps | 2% in step |
| a batch points at its frame | nothing that shows here; a third of a light device's copying |
| merges wait for the catch-up's end | nothing in this job, which is too short for a merge of all stubs. One writes over 200 MB |

| not kept | why |
|---|---|
| curve25519-dalek 5 with AVX-512 IFMA | A sixth off the signatures, 4% in all. It needs a compiler flag, helps no tablet, and that backend had just been fixed for giving wrong points. Without the flag, version 5 is no faster |
| checking four frames' signatures as one batch | Not built. By counting additions it would save 5%. But frames would wait 0.2 s to be applied, and a tablet whose node dies would fetch them again. Those tablets are the slowest already |
| a cheaper function for the digest's terms | Not built. It changes every stored digest |

## Joining and widening in the job for comparing products

A trace of every frame showed where the link was idle.

| idle | in a join | in a widening | now |
|---|---|---|---|
| TCP, TLS, the subscription and the first ask: four round trips | 0.25 s | 0.06 s | the same |
| the first credit is 64 KiB, and the link holds 150 KB | 0.08 s | | the same |
| the pull of the membership waited behind every listing, so no page was asked for until the last had come | 0.07 s | | that pull is urgent |
| the window of requests doubled from two, although the link's rate was known | 0.08 s | 0.07 s | it starts from that rate |
| the rest of a last page that was cut short | | 0.03 s | the same |

The join went from 5.64 to 5.48 s and the widening from 1.88 to 1.77 s, in three runs at a load of 60.

A larger first credit would take up to 0.08 s more off this benchmark, and nothing off a real link, where TCP's slow start is slower than the credit. The shaper has no slow start. It would also put
more ahead of a verdict on a thin link, so it was left.

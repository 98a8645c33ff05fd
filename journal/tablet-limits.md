# What limits a tablet's CPU and flash

## The problem

With [the store of 0.9.0](tablet-store.md), a tablet met its targets for disk and memory, and missed those for CPU and flash. One noisy run also said that a catch-up had become a fifth dearer than in 0.8.0.
This entry has the profiles and what was tried next. **None of it was kept, so those targets are still missed.**

All figures are from `--example tablet`. Unless stated otherwise, they are from a Xeon with AVX-512, on which other work kept the load at 10 to 140 on 32 cores.

## Against 0.8.0

Three runs each, side by side on a quiet machine with AVX2, at 3M objects:

| measure | 0.8.0 | 7fda2ee4 | target |
|---|---|---|---|
| time to step on a quarter of a core | 7.18, 7.71, 7.28 s | 7.40, 7.29, 8.20 s | 5.6 s |
| its CPU | 1.70, 1.81, 1.72 s | 1.72, 1.67, 1.93 s | |
| CPU in step, one run | 6.5% | 6.4% | 4% |
| flash in step over 42 s without a merge, one run | 1.20 MB/s | 0.95 MB/s | 0.95 with merges |
| disk for a selected change | | 171 bytes | 180 |

So the fifth did not show. On the Xeon:

| measure | 1M objects | 3M objects, at a higher load |
|---|---|---|
| time to step on a quarter of a core | 7.7 to 7.9 s in four runs; 8.6 to 9.5 s in three under more load | 10.4 to 11.2 s in four |
| its CPU | 1.80 to 1.92 s | 2.05 to 2.27 s |
| the same with only the code that Arm runs (target 7.5 s) | 11.6, 12.1, 12.2 s | 14.6, 14.6 s |
| its CPU | 2.64 to 2.88 s | 3.12, 3.24 s |
| CPU in step; with Arm's code | 7.3 to 8.3% | 7.7; 9.5% |
| peak memory after 25 minutes away, one run | | 53 MB |

That long return took 74 s for 185 MB, which is its link's time. It used 41 core-seconds and wrote 789 MB.
0.8.0 was not run with Arm's code on this processor, so its 11.8 s on another says nothing of a gain or a loss.

## Profiles and rooflines

Own time by `perf`, in percent, at 1M objects. A tenth of the last column is the benchmark's reads.

| | a catch-up | with Arm's code | in step |
|---|---|---|---|
| signatures | 25 | 24 | 21 |
| the digest | 12 | 29 | 7 |
| decoding, and hashing changes | 6 | 5 | 6 |
| **what any store has to do** | **43** | **58** | **34** |
| the kernel | 11 | 8 | 11 |
| runs of the index | 9 | 6 | 11 |
| the overlay | 3 | 3 | 4 |
| compression | 5 | 4 | 5 |
| the rest of the store | 6 | 6 | 5 |
| the replica | 5 | 5 | 7 |
| copies and allocation | 11 | 6 | 12 |
| all else | 8 | 6 | 12 |

- On a quarter of a core, a return takes four times its CPU and about 0.4 s. So 5.6 s allows 1.3 core-seconds. The first three rows take 0.8, and the others would have to fall from 1.05 to 0.5.
- With Arm's code those three take 1.6 core-seconds, which is 6.9 s by itself. The digest's kernel is about 1,370 instructions for four blocks, of which 1,170 are BLAKE3's additions, xors and rotations. Little is left to take out.
- In step they take 2.6 to 2.9% of a core. The others would have to fall from about 5 to 1.3.

No function of the store or the replica has over 3%. No caller has over 0.6% of a catch-up in copies.

## What was tried for CPU

Each variant ran on its own copy of one tablet, at the same time as an unchanged copy, and against the same nodes. Two unchanged copies differed by about 1% in step.

| change | a catch-up | in step | verdict |
|---|---|---|---|
| Load the groups' indexes into the cache for 64 lookups at once | +0.6% together with the next, four runs | +1%, two runs | no gain |
| The same for the overlay's pages, before 64 writes | | -0.5%, two runs | no gain |
| Note a run of heads once, without a message to the outbox for each tree | -0.6%, five runs at 3M | | within the noise |
| In a search for brief names, do not copy entries that a newer run has replaced | -0.1%, five runs at 3M | | no gain |
| Have glibc keep freed memory, so that each frame's buffers cause no page faults | -2.6%, four runs | | A library cannot set that for its app. It bounds what reusing buffers would gain. |
| Store payloads uncompressed | -4.7%, five runs at 3M | -3.4%, one run | It adds 0.13 MB/s of flash, and about 105 bytes to a change. |
| Work in bursts, by stopping the process for 0.42 s of every 0.5 | | -7%, one run | It adds up to that much lag. |

**The wrong guesses.** From the profile we expected 2 to 4% from each of the first three. Loading the overlay's pages ahead [had failed before](tablet-costs.md#catching-up) in a catch-up, and we thought that the colder caches in step would differ.
We also took small frames for most of the cost in step, since a catch-up does a minute's work in less than half the CPU. Bursts hardly showed that. But they still apply each frame by itself, so they do not rule out a gain from joining frames.

## What was tried for flash

Without a merge, a tablet in step writes 0.93 to 0.95 MB/s, and merges add 0.32. A head is 65 bytes of hashes, so writing each one once, and the content once, would take about 0.45.

| change | flash in step | cost |
|---|---|---|
| Commits name a known tree by its 8-byte prefix (17da647f) | 0.11 MB/s less, in each of three runs | Opening has to look up each such tree. With 5 to 6 MB of commits it took 150 ms against 53, and 550 against 190 with the files out of the system's cache. |
| No fsync for received data between flushes, so that the commits might be deleted before they are written back | the same | 9 MB of memory, and a power cut takes back up to 18 s. A flush fsyncs the commits before it deletes them, so this cannot gain by itself. |

Prefixes would make a whole cycle 1.14 MB/s, which still misses. An app is opened many times a day, on flash with slower random reads than this server's, so the quick opening won. That commit was only benchmarked: the tests of crashes and damage were not run on it.

## What it would take

Neither of these was built.

- For flash, a head has to be written twice and not three times. Its commit could serve as its run, with only an offset in the index.
- For CPU, the digest's two terms of 2 KiB for each head would have to go, or the signature for each change. Both are changes of the protocol.

## A long history

`--example age -- --changes 1000000` read such an object in 7.0 s and listed it in 6.1 s. That added 6 MB to what the process had resident. It had peaked at 207 MB before, as author and joining tablet in one, so the allocator may have served a part from what it had kept.

# A tablet on Wi-Fi

**The problem.** Behind a box, or on 5G, the tablet is the limit. In a join the driver's thread was busy for four fifths of the time, and each of 2.7 million skipped trees was written three times: to the commit log, to its spare, and to a run.

## Method

`examples/tablet`, with the code that Arm runs, on four cores of an otherwise idle EPYC, at 200 Mbit/s and 60 ms, with a warm cache. The space has 3 million objects. 0.10.0 and the last row were played alternately three times, and the other rows once,
with switches that were not kept. A return is of a minute away, and each run has three.

| change | join, s | its CPU, s | flash, MB | memory, MB | return, s | its memory, MB |
|---|---|---|---|---|---|---|
| 0.10.0 | 17.0, 18.5, 16.3 | 28 to 31 | 1,037 | 60 to 72 | median 1.49; 1.16 to 1.63 | 48 to 51 |
| none of them | 17.8 | 30 | 1,039 | 65 | 1.58, 1.37, 1.59 | 52 to 54 |
| jobs work out the digest's terms | 14.0 | 29 | 1,037 | 66 | 1.53, 1.12, 1.51 | 55 to 57 |
| new trees go straight into runs | 15.5 | 28 | 660 | 71 | 1.74, 1.36, 1.79 | 52 to 54 |
| three threads, six frames ahead | 16.0 | 30 | 1,038 | 75 | 1.28, 1.37, 1.57 | 57 to 60 |
| the first two | 14.3 | 28 | 660 | 74 | 1.45, 1.14, 1.55 | 55 to 60 |
| those, three threads, four frames | 13.0 | 27 | 661 | 70 | 1.13, 0.95, 1.48 | 57 to 58 |
| those, four threads, eight frames | 11.8 | 26 | 660 | 84 | 0.97, 0.94, 1.33 | 61 to 66 |
| **those, three threads, six frames** | **12.3, 11.8, 11.8** | 25 to 27 | 661 | 70 to 78 | **median 1.08; 0.94 to 1.43** | 59 to 62 |

**A return takes 0.72 of its earlier time, and a join 0.69, where we aimed at a half.** The link alone needs 8.2 s for the join's 205 MB, which is 0.48 of 0.10.0's time on this processor. The returns' ranges overlap, so their gain is less sure than the join's.
A return's CPU was 1.9 to 2.2 s in 0.10.0, and is 2.0 to 2.5 s, with or without these changes.

## Choices

- **Terms go to jobs only during a catch-up.** In step, a device asks for a digest after nearly every commit. It would work the terms out on the spot, and the job would do so again.
- **New trees need a second growing run,** for their skip records, and so one more operation in commits. A release before this one does not know it, and refuses the folder until the next flush. A new format number would have refused every folder.
- **A frame falls back whole** if an author's tag is taken, or one of its trees has reached the overlay meanwhile. The device's own trees never go this way, since they may concern its outbox.
- **Three threads, not four.** The fourth gained nothing in a join, and took its memory past 80 MB. With three cores or fewer there are two, as before.

## The join's first half

A profile by the second showed two parts. The selected types come first: about 70 MB, which the link could bring in 3 s, and which take 20 core-seconds. The skipped types then run at the link's rate, in 5.3 s, on under two cores.
So only the first part can gain. There the driver was the limit, with a third of the CPU time.

The machine was too busy for wall times: the same build took 13 to 21 s. So these are shares of the whole join's CPU time in one profile of each build, and bytes.

| change | before | after |
|---|---|---|
| The job that checks a frame also compresses its payloads | 4.0% on the driver | 0.8% there, and the same sum in all |
| A stub that is set again at once replaces its last value, in the commit and in the overlay | 662 MB of flash | 643 MB |
| Heads that the next change replaces get no terms of the digest | 4.9% in the jobs for those terms | 3.6% |
| All three | 29% on the driver; 30.5 core-seconds | 26%; 28.7 |

A wrong guess: that a join's keys come in order, so that the overlay could look just after the last one. They come in the order of the node's log. That code went again.

The first version of replacing a value broke rollbacks, which read the old length. The store's tests of crashes found it at once.

## Against 0.10.0

`tools/tablet-rows.sh` at a0eaa863 and on 0.10.0, which was given the same stages, three times in turn on an idle EPYC. The join runs alone, and the other rows side by side on cores of their own.
**Each play adds its absences to the space, so the second and third joins are larger,** for both alike. The host held up the last play of 0.11.0 a little.

| | 0.10.0 | now | ratio | target |
|---|---|---|---|---|
| a join, s | 16.8, 18.0, 20.3 | 10.8, 14.0, 14.3 | 0.64, 0.78, 0.70 | 0.5: **missed** |
| its flash, MB | 1,037, 1,132, 1,281 | 634, 730, 827 | | 650 for the first |
| its memory, MB | 62, 65, 69 | 73, 75, 81 | | 80 for the first |
| a minute away, s: median of nine; range | 1.23; 1.13 to 1.32 | 1.05; 0.88 to 1.28 | 0.85 | 0.75: **missed** |
| the same with a cold cache | 1.36; 1.26 to 1.51 | 1.17; 0.89 to 1.31 | 0.86 | 0.75: **missed** |
| 900,000 changes behind | 2.79; 2.56 to 2.89 | 2.17; 1.90 to 2.41 | 0.78 | 0.62: **missed** |
| memory in those returns, MB | 53 to 61 | 60 to 79 | | |
| one core: a join's CPU, s | 26, 29, 31 | 23, 29, 31 | | no more |
| its memory, MB | 63, 67, 68 | 80, 74, 89 | | no more: **missed** |
| one core: a return's CPU, s | 1.75; 1.66 to 2.02 | 1.93; 1.80 to 2.16 | 1.10 | no more: **missed** |
| in step for 42 s: CPU, s | 3.1, 3.6, 3.3 | 3.6, 3.2, 3.8 | | no more: the ranges overlap |
| its flash; its memory, MB | 33 to 40; 49 to 50 | 40 to 41; 49 to 56 | | likewise |

The first table had a return at 0.72. 0.10.0 was quicker here, and we are about as quick as then. Why a return on one core takes a tenth more CPU time has not been traced, and returns were not profiled again.

## What limits it now

Signatures have 27% of the CPU time, the digest's terms 14% and decoding 10%. With the two parts one after the other, four cores need a quarter of the first part's CPU time and then 5.3 s. That is about 9.7 s on the machine of the first table, or 0.57 of 0.10.0.

- **Half needs the two parts side by side.** The link's 8.2 s would then be the limit. But the selected objects, which are what a crew waits for, would be whole only at the end. Not built.
- **Keeping authors' keys decompressed** needs a batch check of our own, since the library's takes only bytes. It spares one decompression for each author in a frame: nothing with few authors, and by an earlier prototype about 5% of a return's CPU time with 2,000. Not built.

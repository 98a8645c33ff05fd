# The main job on the way to 0.6.0

Each row is four seeds of `headline-json.toml`, with three crowds in each run: 336 returns of real tablets. All ran alone on 32 cores.

| commit | processor | medians | p99 | slowest | what had changed |
|---|---|---|---|---|---|
| 83a052d | family 25 | 5.8 to 6.8 s | 7.8 s | 7.8 s | [the new catch-up](catch-up.md) |
| e926db3 | family 25 | 5.5 to 5.6 s | 6.05 s | 6.54 s | all of the next table |
| 7949f52 | family 26 | 5.5 s | 5.91 s | 6.27 s | a fix to offers that this job never meets |

With random bytes, 4503b98 gave a p99 of 8.49 s on family 26. [The manual](../docs/reference/performance.md) has the figures of 7949f52.

## The roofline

A return is 13.3 MB, or 5.32 s of the link. Before the first byte come three round trips and a barrier, 0.2 s, of which the link's time hides a little.
So 5.5 s is the floor, and the median is on it. A trace of every frame showed the link idle for under 20 ms more in an undisturbed return. All work went into the tail.

| the tail came from | change | gain by itself |
|---|---|---|
| a full machine, on which the runner and its tablets took two thirds | [cheaper probes, light devices and tablets](crowd-cpu.md) | with the runner's part alone, the old nodes' slowest were 6.9, 6.6 and 13.7 s, the last on a noisy host |
| | [huge pages for the runner](allocator.md#huge-pages) | a sixth of its processor time |
| | [a coarser grid of goals](catch-up.md#in-what-order-and-by-what-names) | 3 core-seconds a node, for 40 ms |
| | [serving on its own thread](serving-thread.md) | none in time to step; the saving thread went from 85 to 100% to 31 to 56% |
| the link ran dry while a job made the next slice of heads | the next slice is made ahead | gaps of over 40 ms in the heads: 37 ms a return to none |
| a tablet without cursors was asked for samples, and again by its second node | it sends them unasked, and stores the cursors found | its first byte after 0.26 s, not 0.33; a change of node costs it one round trip, not two |
| a tablet's own writes were saved late, or on its second node, and it took a second round to see them | a barrier moves a goal for 4 s, among the heads and after a change of node too | one round, about 0.6 s, in the simulator. It is too rare to show in one run |

Much of the gain on one machine is therefore the runner's, and not the product's.

**Wrong guess:** later crowds were thought to be slower because the restarted node had to build its history again. It needs no scan: its history starts at its first
change, before the tablets leave. They were slower only while the machine was full.

## What is left

- About one return in a hundred takes 0.6 to 1 s longer, without having lost its node. That is the length of a second round, or of a comparison. None occurred in the traced runs, so the cause is not known.
- On family 25 the crowd fills the machine. The largest item is expanding digests' terms, at 27 of 230 core-seconds, since without AVX-512 that takes six times as long.
  AES would be several times faster, but would change every digest that users have seen.
- With two busy loops on every core, the office's writes wait in front of the library (`submit_ms` is 98% of `save_ms`). Its one writing thread is the busiest of the run, and gets under a third of a core.
  Nothing has been tried. A batch's edits could be signed on several threads.
- A tablet whose node is killed hears of it about 0.13 s late, and then needs a round trip.
- **Tablets for each node core** are 430 to 520, against 800. Of 2.7 cores for 1,100 tablets, 1.1 go to saving the same 5,000 changes three times, 1.1 to TLS and sockets,
  and 0.5 to frames. The profile is flat, and made of cache misses and wake-ups for 17 flushes a second to each tablet. One write for each flush gave about a tenth, and huge pages
  under a tenth. Flushing less often would help, and cost freshness.

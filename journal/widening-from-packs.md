# What packing costs a widening

## The problem

A page has the histories of a range of ids, so its records lie all over the log, and each one in a pack inflates a block. A page is good for 30 s.
While tablets keep widening, an owner therefore reads the whole type twice a minute.

## Measured

One type of 47,000 trees and 150,000 changes of about 250 bytes of JSON, written to random trees, in 256 pages. The store was in memory-backed files. Times are the thread's CPU time
in the tests' build on an overloaded machine, so only their ratios count.

| a page is built | µs for each change, three runs |
|---|---|
| from a log that is not packed, as in 0.8.0 | 15.0, 15.2, 19.2 |
| from packs | 38.6, 38.0, 38.1 |
| from the stale page, and the 1% of changes that are newer | 12.7, 12.6, 12.5 |
| from the stale page, if no tree of it has changed | 0.13 (one run) |

So packing had made pages 2.5 times as dear. So a stale page is kept, to make the next from. The first pass over a type still costs 2.5 times as much, and a later one at most 0.84.
By arithmetic, a widening of a busy type is within a tenth of 0.8.0's cost after 7 passes, which is 3.5 minutes, and that of a quiet type is cheaper after 3.
Two jobs build 6.6 MB of pages a second from packs at these times, so a single tablet on 20 Mbit/s does not wait for the first pass.

## Why widenings do not take content in log order

They could: a widening is content that trails the heads from offset 0. That was not built, for these reasons.

- Content that trails takes a session out of its ring for the whole widening. A page is a request, and 10,000 tablets that fetch pages keep their seats.
- The device paces pages by its free disk space and its large payloads, and the node by its spare time.
- In log order a busy object is present only at the very end. In a page it is present at once.
- An owner cannot translate old places for its co-owners, so a device that changed node would start again. The index says which pages are still needed, on any node.

## Pages became stored runs

Pages had a cache of their own, in memory. A type of over 256 MiB paid the full price in each pass. A relay passed on each device's request for a page that it lacked, so a crowd in lockstep fetched it many times.
And erasure had a second cache to empty. A page is now one more form of [stored run](../docs/internals/old-changes.md#pages), and that cache and its path through the relay's stream are deleted. f047549d has them.

A stored run depends on its name alone, so a page needed an edge in the log to end at. That also keeps a relay from getting changes from after a revocation that it has not heard of, now that pages travel beside its stream.

| the edge | result |
|---|---|
| the roundest offset of the last 30 s, as for heads, so that all nodes agree unasked | built first. A lone tablet that widened just after an import pulled up to an eighth of the type tree by tree, and two tests of a widening's requests and time failed |
| each relay's own newest cut | not run. Cuts differ by milliseconds, so a crowd's start would cost an owner a first pass for each relay |
| **the owner's newest cut, kept for 30 s; relays get that one unless the members have changed** | chosen |

Two things then made a bystander wait 3.5 and 6 s on the simulator's saturated nodes, where 3 and 5 are allowed. Runs left memory after 15 s even while in use, and each request that only went off to wait took a turn.
Both were mended together. With 30 ms a turn, the longest `sync` of six seeds is 1.8 to 2.9 s. With 4 ms a kilobyte too, it is 2.3 to 6.3 s.

The first pass costs what it did. It has four jobs in place of two, and one while the serving thread is late.

## Pulls and look-ups left the saver's lock

An answer of 160 KiB is about 600 records, so by the figures above it held the lock for 23 ms. A visit now copies what the index knows: stubs, roots, and for a long history the places of the named changes and the milestones around them.
A job runs the store's own search on that. Only if a record cannot be read is the answer made again under the lock, since that is how the store learns of damage.

The price is two more hand-overs between threads, and an answer that the feed can overtake. A device already had to bear that on relays.
`Locate`, and the short runs and relays' streams that are made from the history, still read under the lock. They mostly read the newest gibibyte, which is not packed.

## Measured

[The page of that time](performance-0.8.0.md#widening) has the runs. On nodes of one core a crowd's widening takes a quarter longer than in 0.8.0, and 6 core-seconds more on each node.
That is about what the first pass over packs should add: see [the profile](#what-limits-it).

The gain of each change by itself was not measured on real processes, nor was a lone tablet's first pass.
Light devices had dated a page by when they first saw it, which an edge makes too late. They now go by the first change that it lacks.

Admission with `Later` was again not built. Pages wait in a queue of their own, and hold up no `sync` there. But all who widen share equally, so under overload they all end late.
Taking them in turn should about halve the mean.

## What limits it

The nodes' CPU does, in both releases: 85 and 104 core-seconds on three cores are 28 and 35 s, which is what the widenings took. So 6.3 s on each node are to be explained.

Building pages was profiled alone: 43,000 trees with 100,000 changes of about 200 bytes of JSON numbers, in 256 pages, with no stale page. It was a release build on memory-backed files, on a machine with a load of over 40.

| a page is built | µs of CPU for each change, three runs | where it goes, by `perf` |
|---|---|---|
| from a log that is not packed | 17.7, 18.9, 18.8 | 60% compressing the page at zstd's level 9, 6% the quick attempt before that, 5% hashing |
| from packs | 35.6, 35.8, 39.1 | 36% inflating blocks, 6% finding the records in them, 27% compressing the page, 5% hashing |

So packs add 18 µs to a change: each inflates a block of 16 KiB for one record. For the crowd's 400,000 changes that is 7 s on each owner, if all of them are packed.
It fits, but is an upper bound, since the newest gibibyte of a log is not packed and the run did not note how much was. The run itself has still not been profiled.

Nothing was changed. Trimming the code around zstd could gain under a tenth of a page's cost. A cache of blocks would have to hold most of the packed log, since a page's records are spread evenly over it. What to try, in this order:

1. Run `sync-beside-widening` with `unpacked_bytes` set to `None`, which turns packing off. If the widening does not return to 28 s, the rest is in serving pages as stored runs.
2. Build many neighbouring pages in one job, and read their records in the log's order, one generation of parents at a time. A block of 40 records has about five of that type,
   so a job needs half of the type to halve the inflating, and all of it to save four fifths. The first page then comes late, unless it is still built alone.
3. Compress pages at the quick level while the serving thread is late. That saves about 11 µs a change, or 4 s of the run, but costs about a tenth more bytes of payloads. A stored run would also no longer depend on its name alone.

By these times the first pass is about 15 of a node's 35 core-seconds. So even a free one would only just reach the link's 19 s.

## The run itself, profiled

One node of `sync-beside-widening 72` at e7a5ff49 was sampled twice for 9 s, on a full machine. The widenings took 26.2 s at p99, but the three nodes got up to 3.8 cores, so that
time compares with nothing. They used 110 core-seconds, as before.

| threads | share of the node |
|---|---|
| the devices' sockets: encryption, copies and the kernel | 51 to 54% |
| jobs and peers | 26 to 31% |
| serving | 14% |
| saving | 4% |

**So packs were a wrong guess for this run.** Inflating in jobs was about 1% of the node, and compressing about 9%. The 19 core-seconds over 0.8.0 are still not explained. That takes the same profile of 0.8.0.

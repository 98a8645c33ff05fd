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

So packing had made pages 2.5 times as dear. A stale page is now kept for ten minutes, within the same budget. The first pass over a type still costs 2.5 times as much, and a later one at most 0.84.
By arithmetic, a widening of a busy type is within a tenth of 0.8.0's cost after 7 passes, which is 3.5 minutes, and that of a quiet type is cheaper after 3.
Two jobs build 6.6 MB of pages a second from packs at these times, so a single tablet on 20 Mbit/s does not wait for the first pass.

## Why widenings do not use stored runs

They could: a widening is content that trails the heads from offset 0. That was not built, for these reasons.

- Content that trails takes a session out of its ring for the whole widening. A page is a request, and 10,000 tablets that fetch pages keep their seats.
- The device paces pages by its free disk space and its large payloads, and the node by its spare time.
- In log order a busy object is present only at the very end. In a page it is present at once.

## Left open

- A type whose pages exceed the cache's 256 MiB pays the full price in each pass.
- Pulls of short histories still read under the saver's lock, and that takes several times as long in packs. A widening pulls the trees that have moved since their page was built.
- No widening of real processes has been timed on a packed log.

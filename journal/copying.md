# Copying a space

**Problem.** A wiped owner replayed both co-owners' logs on its saving thread. Its digest was current only when that ended, which took longer
with every day of history, and passed the promised 60 s at about 8M changes. A small space waited as long as the largest.

## Three shapes of storage

`crates/store/examples/shapes.rs` at dfe8a15 stores one node's share of 9,000 changes a second in 2,000 spaces, in rounds of 4 ms, on the simulated disk.
The CPU is the thread's own, on a busy machine. The disk to fit has 3,000 operations a second.

| shape | nodes | µs a change | writes/s | fsyncs/s | files |
|---|---|---|---|---|---|
| a store for each space | 3 | 33.5 | 9,884 | 760 | 30,010 |
| | 30 | 13.5 | 9,321 | 712 | 3,080 |
| a log for each of 8 groups of spaces | 3 | 21.0 | 2,056 | 2,012 | 207 |
| | 30 | 6.8 | 1,995 | 1,991 | 85 |
| **one log and one index** | 3 | 21.5 | 317 | 268 | 33 |
| | 30 | 6.5 | 256 | 253 | 16 |

The first shape was built naively, with a write for each change. One that buffered behind the shared log would need fewer, and was not measured.

So the log stayed shared, and a copy is [spliced into it](../docs/replication.md#copying-a-space) as one extent. Index keys begin with the type,
so a space's index already was a few ranges. The price is that the log is still never truncated, and that a large space's giver reads all of its log.

## Rejected

| option | why not |
|---|---|
| appending the copied records to the live log | It is the saving thread's work again, and a failed copy leaves garbage for good. |
| keeping the giver's offsets, moved by a constant | Each refill doubles the range of offsets in use. |
| starting the whole start rule again after an install | Spaces that were whole would stop for a moment. A copied space takes the last steps by itself. |

At first a taker shipped its whole extent to any peer that lagged the cut by one record. Now it knows how far the extent reaches in the giver's log.

## Results

`instep-fleet run` with 4 real nodes and 5,000 changes a second in one large space, whose busiest owner is wiped. The data was in memory, and the machine's
32 cores had a load of 150 to 250, so the times are upper bounds. One run each, of 139d019; the last row is of a build shortly before it.

| the large space | `digest_ms` | `whole_ms` | copied | the median space is whole |
|---|---|---|---|---|
| 200,000 objects, about 0.7M changes | 417 | 1,974 | 307 MB | 124 ms |
| the same with ten times the history | 911 | 18,222 | 2,747 MB | 572 ms |
| 3M objects | 2,880 | 20,067 | 3,412 MB | 172 ms |

That is 150 to 170 MB/s, against a target of 1 GB/s. In the second row the copy was installed after 10 s. The space then waited 8 s more, in which
its history of a million changes got its index on the node's own thread.

## What it did not replace

Damage past [parity](../docs/disk-format.md#parity) was still repaired record by record, until logs were [set apart](setting-apart.md). An owner that has some of a space is still streamed the rest.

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

So the log stayed shared, and a copy is [spliced into it](../docs/internals/copying.md) as one extent. Index keys begin with the type,
so a space's index already was a few ranges. The price is that the log is still never truncated, and that a large space's giver reads all of its log.

## Rejected

| option | why not |
|---|---|
| appending the copied records to the live log | It is the saving thread's work again, and a failed copy leaves garbage for good. |
| keeping the giver's offsets, moved by a constant | Each refill doubles the range of offsets in use. |
| starting the whole start rule again after an install | Spaces that were whole would stop for a moment. A copied space takes the last steps by itself. |

At first a taker shipped its whole extent to any peer that lagged the cut by one record. Now it knows how far the extent reaches in the giver's log.

## First results

`instep-fleet run` with 4 real nodes and 5,000 changes a second in one large space, whose busiest owner is wiped. The data was in memory, and the machine's
32 cores had a load of 150 to 250, so the times are upper bounds. One run each, of 139d019; the last row is of a build shortly before it.

| the large space | `digest_ms` | `whole_ms` | copied | the median space is whole |
|---|---|---|---|---|
| 200,000 objects, about 0.7M changes | 417 | 1,974 | 307 MB | 124 ms |
| the same with ten times the history | 911 | 18,222 | 2,747 MB | 572 ms |
| 3M objects | 2,880 | 20,067 | 3,412 MB | 172 ms |

That is 150 to 170 MB/s, against a target of 1 GB/s. In the second row the copy was installed after 10 s. The space then waited 8 s more, in which
its history of a million changes got its index on the node's own thread.

Most of that slowness was the machine's load: on an idle one the same code ran at 420 to 470 MB/s.

## A fifth of the link in a busy cluster

In Larkspur a copy ran at 40 MB/s. The suspects were the window, the giver's reading of its whole log, one TLS connection and one source.
The cause was none of those. A connection could have 1 MiB waiting for the saving thread, so a copy moved that much in each turn.

A sleep of 25 ms after each turn, on three nodes with 1.2M objects, showed it: 1.3 GB took 48 s. Three more steps
also did a fixed amount in a turn. Each row below takes one fix out of the final code, on an idle 8-core VM, in one run each.

| without | whole after | MB/s |
|---|---|---|
| nothing | 2.7 s, 2.9 s | 470 |
| pieces that pass the connection's budget | 37.5 s | 35 |
| large payloads in the copy; they were a fifth of the bytes, and fetched eight chunks at a time | 25.6 s | 52 |
| a job that takes all that waits, in place of 2 MiB | 13.0 s | 102 |
| a window that grows from 16 to 128 MiB | 6.7 s | 197 |

Giving a copy's connection a thread of its own would take the turns out altogether. It needs a second kind of connection in three drivers, and this was enough.

## The roofline

For 3M objects, which are 3.3 GB: 0.35 of entries, 2.25 of records and 0.7 of payloads. Three steps follow each other, since the digest has to come first and
the stubs need all records.

| step | bound by | about |
|---|---|---|
| index | four jobs that read, and hash each root: 0.6 µs a tree | 0.5 s |
| records and payloads | one TLS connection, at 0.55 s of one thread for each GB on each side | 1.7 s |
| build | one job that writes the stubs | 0.5 s |

That is 2.7 s, or 1.2 GB/s, with half of the eight cores idle. More needs a second connection, or stubs written by several jobs.

The next table is of three nodes on one idle 8-core VM, with their data in memory and no writes: MB/s from the node's start until it is ready, as the median of three.
The old space has 200,000 objects, 3.5 GB, and one history of a million changes. The last four rows were run in a later series, when the machines were slower.

| change | 3M objects | old space | also |
|---|---|---|---|
| before | 464 | 419 | the taker's saving thread ran for 1.2 s and 4.1 s |
| the four fixes above, records sealed in parallel, small tables of histories, long histories indexed as they pass | 910 | 1,137 | 0.26 s and 0.29 s. The step that goes in order fell from 3.9 to 1.3 s |
| the same again | 862 | 848 | |
| histories looked up 128 at a time in the build | 973 | 853 | |
| records' labels together at the end of a piece | 982 | 974 | the step that goes in order: 1.3 to 0.9 s, and 3.6 to 2.1 s |
| **not kept:** a mutex around writes, since writers spun on the file's lock | 914 | 908 | 0.3 to 0.8 s less CPU |

The three changes in the second row that are not among the four were not timed apart. Indexing the long history had taken about 3.6 s of the old space's 8.4.

The first version of that indexing stored offsets from the extent's start as if from the log's. Its own tests passed, since their extents began at 0. Seed 108 of the simulator did not.

## Under writes, and over a network

`targets/refill.toml` and variants of it, at 5,000 changes a second beside 20 small spaces, on 8-core VMs.

| the large space | where | `digest_ms` | `whole_ms` | MB/s | the median space |
|---|---|---|---|---|---|
| 300,000 objects | one VM, in memory | 335, 338 | 695, 716 | 520 | 136, 224 ms |
| the same with ten times the history | the same | 320, 240 | 2,494, 2,244 | 960, 1,070 | 511, 423 ms |
| 3M objects | the same | 1,244 | 6,783 | 500 | 173 ms |
| | one VM, on its disk | 1,132, 1,158 | 6,673, 7,244 | 505, 465 | 236, 162 ms |
| | three VMs | 4,562 | 39,540 | 86 | 164 ms |

So with 3M objects it is half as fast under writes as without. That run was not profiled. The runner and its devices share the eight cores, and `dd` writes only 330 to 380 MB/s
to memory that these VMs have not used lately. Between VMs, plain TCP gave 82 to 216 MB/s, changing by the minute. Three copies without writes ran at 169, 101 and 182 MB/s, with TCP
from the same machine at 170, 216, 94 and 197 before, between and after them.

## Owners with a quarter of their CPU

`targets/hot-owners.toml` with 1,000 tablets in place of 5,000, on nine VMs. Each of the three owners had four cores, and was stopped for 15 ms of every 20.
No promise was broken. The wiped owner's digests were current after 13.3 s, its median space was whole after 0.8 s, and the busy one after 91 s, with 4.1 GB.

The taker was using its whole quarter when it was looked at. On one VM such stops give 81 to 107 MB/s, against 82 before this work, and every step takes up to twice the CPU.
A window of one or two seconds' writes changed nothing. Two writers in place of three gave 118 MB/s and one gave 128, but in single runs on a machine that was getting faster, so three stayed.

## Smaller decisions

- **Small spaces list their records after their index has gone.** Walking histories delayed the digest, and past 262,144 records it was given up for a pass over the whole log. The entries' lengths now decide.
- **Three copies of a size bring records at a time.** In Larkspur about 30 shared the taker's link with the busy space's index. That is arithmetic, and the gain was not measured.
- **A cut connection is dialled again,** and the giver sends what was not yet written. Going on after a restart of either node would need the giver's entries as of an old instant.
- **The runner counts a wiped or added owner's digest before it serves.** The promise is about digests. By the earlier check the run above would have failed, at 81 s.

## What it did not replace

Damage past [parity](../docs/internals/disk-format.md#parity) was still repaired record by record, until logs were [set apart](setting-apart.md). An owner that has some of a space is still streamed the rest, and [takes heads first](far-behind.md).

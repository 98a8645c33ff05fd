# A tablet's catch-up, and runs of heads

**Problem.** On a quarter of a core, 0.6.0 took longer to catch up than its link did. The goal was 0.9 core-seconds for the
catch-up, and in step 4% of a core and 0.6 MB/s of flash. **All three are missed.** The catch-up is a fifth cheaper. Being in step cost what it did, until
[a second pass](#a-second-pass) took about an eighth off that.

## How it was measured

`cargo run --release -p instep-fleet --example tablet`: 3M objects with JSON, 60 s missed, each stage on a copy of one tablet.
The *quiet* machine is a virtual AMD EPYC with AVX2 and no AVX-512. The *busy* one has AVX-512 and had a load of 40 to 90 on 32 cores,
which makes its times 1.5 to 2 times too long and uneven by a tenth. Each figure is one run unless it is a range.

| quiet machine | target | 0.6.0 | c1ee634 |
|---|---|---|---|
| time to step on a whole core at 20 Mbit/s | | 5.39 s | 4.97 s, mostly from [fewer bytes](bytes.md) |
| on a quarter of a core: 20; 200 Mbit/s | 6; 3.6 s | 8.7; 9.4 s | **7.0; 7.1 s** |
| CPU in those three | 0.9 s | 2.07 to 2.24 s | **1.66 to 1.78 s** |
| CPU unshaped, beside 500 reads a second | | 2.01 s | 1.88 s |
| 2,000 authors: CPU on a quarter core; unshaped beside reads | 1.3 s | 2.56; 2.33 s | **2.05; 2.40 s** |
| flash for a catch-up | | 67.5 MB | 53.3 MB |
| in step for 42 s: CPU; flash | 4%; 0.6 MB/s | 7.5%; 1.20 MB/s | **7.6%; 1.19 MB/s** |
| peak memory in these stages | 64 MB | 49 MB | 49 MB |
| read p99 in a catch-up | 1 ms | 4.0 to 12.9 ms | **5.1 to 8.0 ms** |
| read p99 in a widening (the second figure is from before 48bcf50) | 2 ms | 3.6 ms | **4.7 ms** |
| read p99 in step | 1 ms | 0.67 ms | **1.02 ms** |

The newer build also decodes codebooks, which was 4% of a catch-up and 10% in step. In step that happened under the lock. Such batches
have since moved to a job, which has not been measured on the quiet machine. On the busy one, a join peaked at 52 MB and a long batch at 56.

## The roofline

The 0.65 s that the target rests on is for AVX-512. On the quiet machine, signatures take about 0.41 s. The digest's 560,000 terms took 0.69 s, and should take
0.4 s now. With ids, decoding and TLS, that is about 0.95 s before the index does anything, so the target is out of its reach.

What is left is flat. These are shares of a catch-up on the busy machine:

| share | spent on |
|---|---|
| 18% | signatures |
| 10% | the digest |
| 15% | putting 36,000 changes and 20,000 new trees into the overlay, and the heads that no run takes |
| 11% | waking up, TLS and the replica's turns |
| 9% | finding 250,000 trees: about 250 MB of runs are read, since one tree in ten touches every block |
| 8% | commits, their fsyncs and a flush |
| 7% | decoding and hashing changes |
| 6% | writing the runs of heads |
| 5% | looking up the changes' trees |

In step, a batch has a dozen signatures by as many authors, so each costs over twice what it does in a catch-up. Those are 15% of the CPU,
one read of a block for each head and change is 20%, and the digest 4%. That alone is about 3% of a core.

## What each change gained

| change | gain by itself |
|---|---|
| The digest's terms by way of a hasher, with AVX2 (48bcf50) | 1.17 to 0.67 µs a term, with AVX-512 masked on the busy machine. That comes to about 0.3 s, most of the whole gain. Nothing with AVX-512 |
| Runs of heads (47f894a), switched on and off in turn, busy | CPU 2.17 to 2.26 s against 2.07 to 2.40 s: within the noise. The profile says 5%. Flash 53 against 60 MB, and `sync` returned 45 ms sooner |
| Searching each run in place for brief names, where a cursor had merged them all | 9.5% of 2.8 s to 9% of 2.1 s, in two busy profiles |
| The scrub waits for a catch-up, and slows down after a pass's first 20 s (1854be9) | 4% to 1.6% of a catch-up, and 10% to 1% in step |
| A foreseen stub kept at hand, searches from a guess, hashes stored less often (1854be9) | Nothing that could be told from the noise |

**The wrong guess** was that the overlay and the commit log were most of the cost. For heads they were about 15%, and a slab has its own fsync, filter and
blocks to pay for. The larger part is the content's path, and no one step of that is over 3%.

Only a profile on the second machine showed the digest. The library picks a kernel by the length of the *input*, so it made 2 KB of output with SSE4.1.
By its source, **on ARM it uses no SIMD at all for this**, in 0.9 and in 0.12. A real tablet may therefore spend more on the digest than on all else. Nobody has measured one.

## How a run is installed

| option | verdict |
|---|---|
| install the run by a checkpoint, then commit the cursor | A crash between leaves heads without their digest. |
| keep a type's heads back, and install them at its end | A change of node would lose them, or wait for an fsync. |
| a run for each frame | 80 runs, which a merge then writes again. |
| **one growing file, whose top index is in the commits** | Each frame is atomic with its cursor, and nothing is written twice. |

[The format](../docs/internals/disk-format.md#the-growing-run) has the rules. Random writes in the store's tests now include slabs, and found two faults at once: a cursor's read-ahead
assumed that groups ascend in the file, and a slab's first fence was longer than a lookup's key. They also found an older one. A merge could drop a damaged stub that a commit amends, so such a merge now follows a flush.

A damaged last block of a slab hides all keys up to the next slab. They come again by comparison.

## Flash in step

By the sizes of the records, a second in step writes 0.6 MB of commits, 0.23 MB of content and 0.36 MB of flushes. Merges of all stubs add about 0.6 MB/s over a
whole cycle, which a short window does not show. So 0.6 MB/s means that no commit reaches the flash.

| option | verdict |
|---|---|
| store the hashes a third as often | Kept. It should save 0.04 MB/s, and did not show. |
| leave received commits unsynced, so that a flush deletes them before the system writes them back (f332d41) | **0.60 and 0.74 MB/s**, for 10 MB more memory. Removed: a power cut could take back 30 s, and a local write after a lull has to fsync up to 15 MB. Most of an app's writes follow a lull. |
| keep heads out of the commit log | Not built. A killed process would go backwards. |
| a second, unsynced log for heads alone; content outside the commits | Not built. They would save about 0.3 and 0.23 MB/s. |

## Reads beside bulk work

No hold of the lock in a catch-up took over 2.3 ms of CPU on the busy machine. On the quiet one, the device's thread was preempted 148 times in a catch-up, for up to 5.9 ms, and
waited for the disk for 1 ms in all. So the tail is probably the scheduler's: the thread wakes jobs while it holds the lock. In step it now wakes none for its frames. In a catch-up, waking them afterwards has not been tried.
In a widening, appends also waited up to 6 ms for pages that an fsync had locked. Ending slices sooner, and keeping the scrub out of them, has not been measured by itself.

## Names of 32 bits in step

They would save 17 KB/s, and were not built. About 3% of their groups would need a search of every run, for an estimated 0.5% of a core, and all filters would have to change.

## A second pass

All figures here are from the busy machine, at a load of 50 to 400. Runs in turn differed by a fifth there. So each variant ran **at the same time, tied to the same
one or two processors**, on a copy of one tablet, with a temporary switch for each change. Alike runs then mostly agreed within 2%. Each row adds one change to the row before.

| in step for 42 s | CPU, not tied | CPU, tied | verdict |
|---|---|---|---|
| before | 3.85 s | 3.80 s | |
| older runs' filters are spared the keys that a newer run has answered | 3.65 s | 3.57 s | Kept. This step is also between two builds. |
| the device's thread prepares a flush's frames itself, outside the lock, and 16 at a time | 3.23 s | 3.29 s | Kept. It saves two wake-ups and often a commit for each job. |
| one check for the signatures of all those frames | 3.32 s | 3.20 s | Kept, on the tied run and on an estimate of the curve operations, which gives about 3%. |
| warming the overlay for the next 64 steps, as a node does | 3.34 s | 3.25 s | Removed. It is in the commit "Warm the overlay for a device's next steps". |
| batches from 512 bytes on go to a job, so that their lookups overlap | | 3.26 s | Not kept. On the spot, a tree that the overlay has needs no read. |

Two later tied runs of all that was kept gave 4.26 against 3.66 s, and 4.52 to 4.60 against 4.13 to 4.18 s. So the gain is 9 to 16%. They include sizing a look-ahead's lists once,
which could not be told from the noise. Warming the groups' indexes for 64 probes at a time gave 3.78 against 3.66 s, and was not kept.

A catch-up of 17.6 MB took 2.31 and 2.00 s before, 2.28 and 1.95 s with the first row, and 2.24 and 1.93 s with the warming too. The other rows are not about it.
**So the catch-up is as dear as it was.** A new profile of it shows why no small change helps:

| share | spent on |
|---|---|
| 22% | signatures |
| 10% | the digest |
| 14% | applying steps under the lock |
| 7% | finding brief names |
| 7% | looking up changes' trees, of which the kernel's reads from its cache are over half |
| 8% | reading batches, of which codebooks are 5% |
| 6% | writes and fsyncs |
| 5%; 2.5% | the allocator; page faults. They overlap the other rows, and no caller has over 0.5% |

The wrong guess was that allocation, copies or wake-ups hid one large item. What could still gain several percent each is a change of design: mapping the runs
into memory, which needs unsafe code and turns a disk's error into a signal; content outside the commit log; and a verifier that keeps authors' keys decompressed.

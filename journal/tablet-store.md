# A tablet's disk, flash and CPU

## The problem

In the main job's space, 0.8.0 took 375 bytes of disk for a change that is 111 on the wire. In step it wrote 1.8 to 2.4 MB/s to its flash. On a quarter of a core it was slower than its link, and twice as slow with the code that Arm runs.
The outbox's part of the new store is in [its own entry](room-for-a-backlog.md).

Unless a table says otherwise, figures are single runs of `--example tablet -- --objects 1000000` on a machine with AVX-512 and a load of 20 to 250 on 32 cores. Trust their bytes and shares, not their times.

## Disk

| part of a record | 0.8.0 | now | how |
|---|---|---|---|
| header and checksum | 16 | 11 | content needs no search for the next record |
| id | 32 | 0 | a read hashed the change anyway. The id now seeds the checksum |
| author | 32 | 4 | the skip records' table of authors |
| parents | 33 | 0 to 8 | mostly the record before; every fourth names them |
| link, time, length, signature | 76 | 76 | |
| payload | 186 | about 80 | a zstd dictionary for each type |
| **measured** | **370** | **176**, and 177 after 15 minutes in step | |

| option for the payload | verdict |
|---|---|
| Sorted, packed slabs, as nodes have | Not built. A commit in step has a dozen changes of a type, so those would need a second write. A node's read of one packed change takes 22 µs, and no record can be zeroed alone. |
| The feed's codebook | Not built. It would save some 40 bytes more, but each node and each hour has another, and pulls come without. The disk's format would also be tied to our own coder. |
| **A dictionary that the device trains** | Chosen. Each record stays by itself, and old ones need no migration. |

| sample; dictionary; level | work orders, 309 B | checklists, 124 B | sign-offs, 92 B | time for a work order |
|---|---|---|---|---|
| 64 KiB; 8; 1 | 130 | 57 | 45 | 2.0 µs |
| **128; 16; 1** | 128 | 57 | 44 | 2.3 |
| 128; 16; 3 | 124 | 55 | 43 | 2.7 |
| 1,024; 64; 12 | 109 | 51 | 40 | 15.3 |

Training takes 17 to 39 ms. Compressing is 4% of the tablet's CPU, which takes back what the shorter writes gain.
Parents in every eighth record would save 4 bytes more, and nearly double the cost of reading one change. A long history names them in all, and so takes about 200 bytes a change.

**For erasure.** A tree's records can be zeroed in place, since only its own later records depend on them. If the dictionary was trained on it, the type has to be [stored again](erasure.md).
A period is a type, so removing it deletes its files and its dictionary.

## Flash in step

| MB/s, by the sizes of the records | 0.8.0 | now | the change |
|---|---|---|---|
| stubs and cursors in commits | 0.37 | 0.37 | |
| content, in commits and in its files | 0.46 | 0.21 | shorter records |
| flushes | 0.36 | 0.36 | |
| merges | 0.6 | 0.32 | stubs are merged once half are outdated, not a third |
| the spare of the commits | 0 to 0.6 | 0 | a busy stream is not copied |
| **measured over 900 s** | | **1.25** | |

**The target of 0.95 is missed.** Without a merge, 42 s wrote 0.93. Rarer merges let the stubs take twice their size, not one and a half times.

The spare reached the flash only on a system that writes back within 17 s, or with a local write. A local write still copies the commits since the last flush, 4 MB on average.
A sparse spare would avoid that, but a damaged commit could then no longer be told from a lost write.

What is left is a head's 65 bytes of hashes, written three times. None of these was built:

| option | saves | costs |
|---|---|---|
| name trees by 8 bytes in commits | 0.12 | opening has to look up 80,000 trees, on a cold disk |
| the same in runs, with ids from the skip records | 0.25 | a second read for each head, where lookups are 16% of the CPU |
| keep content out of the commits | 0.1 | an fsync for each type, which every local write waits for |

## CPU

| share | of a catch-up | in step |
|---|---|---|
| signatures | 23% | 17% |
| the digest | 10% | 6% |
| finding stubs on the disk | 11% | 16% |
| applying under the lock, without compression | 15% | 17% |
| compression | 4% | 4% |
| writing runs of heads | 5% | |
| decoding | 5% | 7% |
| commits and turns | 7% | 9% |

| what was tried | result by itself |
|---|---|
| The digest in four lanes, with `wide` | 1.1 µs a term, against 2.1 to 2.8 for the scalar code that Arm got. That is 0.55 s or more of a catch-up. Measured on x86 with 128-bit vectors, not on Arm |
| A library's kernel | None. `rscrypto` 0.9 has one for NEON, but picks it by the length of the input. `blake3` has none |
| The first version of those lanes | **3.2 µs, slower than scalar.** It copied the message for each round |
| `ed25519-zebra` 5 | Nothing: 6.70 against 6.66 µs a signature. Not kept |
| Signatures 4,096 at a time | 6.7 µs, against 7.3 for 1,024; with scalar code 10.2 against 8.3. Not built |
| Two flushes' signatures at once, in step | 12.2 against 16.6 µs, so 4% of the CPU, for 60 ms more lag. Not built |
| Several frames of heads for each fsync | Not built. Those fsyncs are 1.9% |
| Slices of 1,024 stubs, not 256 | Kept, on the profile: up to 5%. Not measured by itself |

**The targets for CPU are missed, and a catch-up on x86 may have become dearer.** The build before this work and the one after it, which has other changes too, ran side by side at a load of about 120:

| | before | after |
|---|---|---|
| CPU for a catch-up on a quarter of a core, three runs | 1.42, 1.67, 1.83 s | 1.89, 2.00, 1.99 s |
| its flash | 55 to 71 MB | 37 MB |
| its peak memory | 50 to 51 MB | 52 to 56 MB |
| CPU in step | 8.5% | 7.6% |

Compression explains 4% of the first row. The rest is not explained, and the runs before differ by 29% among themselves. Nothing was timed on a quiet machine or at 3M objects, and no whole catch-up with Arm's code.
[Later runs](tablet-limits.md) did those, and found no such difference from 0.8.0.

After 25 minutes away, a return took 58 s for 143 MB, which is its link's time, and peaked at 54 MB. It used 35 core-seconds and wrote 643 MB, so a slow core would not keep up.

## Listing a long history

Listing kept every change's id and parents in memory. It now keeps the last 4,096, and the rest as stretches of the stored order.
Reading and listing a million changes in a row then added 9 MB to what `--example age` had resident.
A fork from far back still brings all that it could move into memory, since the order is worked out over all of those at once.

# The head store

## The problem

A tablet in the largest space holds 3M stubs, and 4,400 of them change each second, scattered over the ids. It has 64 MB
for the whole process, must open in 300 ms, and should write no more than about 1.2 MB/s of flash for them. After a
minute away it gets 222,800 new heads, each named by an 8-byte prefix. Each needs the old heads, for the digest, so each
is a read as well as a write. All I/O has to pass through the disk trait, so that the simulator can tear it.

A B-tree alone rewrites a page for each update. So the shape was fixed early: a commit log, an overlay, and a sorted base.
The open question was the base.

## How it was measured

`cargo bench -p instep-store --bench store -- device` (or `redb`, `node`, `spaces`): 3M trees in 12 types, Zipf 0.6, real
files, jobs on the measuring thread. Times are that thread's CPU; bytes are what the kernel counts as written. The machine
was a virtual one with 32 AMD EPYC cores **and a load average of 40 to 90 from other work**. The work is bound by cache
misses, so the times are pessimistic by an unknown factor, and nothing was measured on a quiet machine or a tablet.
Rivals ran at the same moment. Each figure is from one run unless it is a range.

## Sorted runs against redb

The redb 5 version (`benches/store/btree.rs`) has a 16 MB cache and an overlay of 86,000 entries. It keeps no commit log
and no digest, which would add about 70 bytes and 1 µs to each update.

| | sorted runs | redb as the base |
|---|---|---|
| 222,800 updates by prefix, in no order | 1.6 to 1.9 s | 4.2 to 4.8 s |
| bytes written for each update | 263, over 5.3M updates with their merges | 1,590 to 2,381 |
| so at 4,400 a second | 1.16 MB/s | 7 to 10 MB/s |
| join in id order | 8.4 s, 344 bytes a tree | 8.2 s, 157 bytes a tree |
| on disk after the join; after updates | 469 MB; 526 MB | 570 MB; 1,141 MB |
| scan, for each stub | 72 to 148 ns | 216 to 244 ns |
| peak memory of the process | 36 MB | 32 MB |

An overlay that fits a tablet holds fewer entries than the base has pages, or not many more, so each merge into a B-tree
still rewrites a page for every two or three updates. Runs won on flash, which no tuning of redb would mend. redb wins the
join's bytes, since it writes each entry once.

A positional base, with heads in an array apart from the ids, would halve the cost of a merge (an estimate). It was not
built: runs meet the flash budget, and one structure then serves stubs, roots and metadata, inserts included.

## Making lookups cheap

The first version (`3351cd9`) took 13 to 22 µs an update. The guess had been 4. A profile showed the copy of a 4 KiB
block out of the page cache, and the overlay's `BTreeMap` with its 48-byte keys.

| change | effect |
|---|---|
| 1 KiB blocks with read-ahead for scans; an overlay of flat pages; stopping at the first layer that has the prefix; a cache of recent stubs (all in `94528af`, not measured apart) | 16.2 to 8.3 µs on a device; 22.7 to 13.5 µs on a node |
| applying each frame's stubs in prefix order | 7.1 to 4.8 µs; the whole catch-up in order takes 3.4 µs |
| a ring in place of the direct-mapped cache | none (6.42, 6.47 µs at 1M trees); kept, as it takes less memory |
| loading every run's filter line before probing any | none (6.47, 6.49 µs); dropped |
| groups of 64 blocks, and loading a block's lines before searching it | none (6.75, 6.70 µs at 1.5M); dropped |
| interpolating within an overlay page; pages of 96 | none (10.3, 10.4, 10.1 µs on a node at 1.5M); dropped |
| a node's overlay at 16 MiB in place of 64 | none (14.4, 14.3 µs), and 7% more written; dropped |

Stopping at the first layer is sound only while no two trees of a type share a prefix. An insert looks its prefix up
anyway, so it notices a twin and sets a flag, after which that type merges all layers. A writer who grinds a collision
makes one type slower, and nothing wrong.

The profile is now flat. The kernel has 30%, mostly for the one read; the searches of the overlay, the filters and the
blocks about 10% each; the digest 12%. What is left to try is a lookup of many ids at once, so that their misses overlap.

## Digests cost 2 KiB a type

Storing the LtHash in each commit would cost more than the stubs. Working it out again at opening would need a lookup for
each entry of the overlay. So it is stored about every 2,048 stubs, and opening looks up only what came after. Opening
and reading one object took 5 to 86 ms in all runs, cold cache included.

The first rule also stored and freed the hashes once 8,192 were in memory. With 2,000 spaces of 12 types all changing,
each change then loaded and stored one: 31 µs and 5,351 bytes for a first change. Letting them count towards the overlay
gave 13 µs and 1,315 bytes. After an idle node has flushed, a restart takes 5 KB for each space.

## Where it stands

| | target | measured |
|---|---|---|
| 222,800 updates, sorted within frames | well under 1 s | 1.1 s: missed on the loaded machine |
| flash while in step | 1.2 MB/s | 1.16 MB/s |
| flash for a join | 5 times 64 bytes a tree | 344 bytes: missed |
| a node logs and indexes | 200,000 changes/s | 83,000 to 110,000 without the jobs, with making and hashing the changes: missed on the loaded machine |
| a node's store opens, 3M trees | 5 s | 0.02 to 0.04 s; 0.4 s with a full overlay to replay, at 500,000 trees |

## What the simulator found

The store's own crash tests passed at once, and the simulator then found five faults that they had not. Each now has a test.

- Content is synced only by flushes, and opening copies it back from the commit log. On a full disk that copy failed, and
  durable objects read as damaged. What cannot be written is now served from memory.
- An opening that was killed left `format` visible but not durable, and the next opening trusted it.
- A reader with a cached copy of a block counted entries that a merge, reading the damaged original, then dropped. The
  digest matched with stubs missing. A block known to be damaged is now damaged for every reader.
- The scrub dropped entries in one commit and the device noted that in the next. A crash between them left a short index
  that claimed to be complete. The loss is now noted in the first.
- Two copies of the checkpoint were not enough for a disk with several bad bytes.

Eleven bugs were then planted in the store, each leaving out a sync, a truncation or a check. The tests catch ten. The
eleventh, no sync of the index's folder at opening, needs a kill just after a checkpoint's rename and then a power cut that
keeps a later deletion but not that rename.

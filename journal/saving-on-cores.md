# Saving on more than one core

**Problem.** Three nodes of 8 cores were to save 400,000 small changes a second over 100 spaces. They saved 73,000, and 120,000 in one space.
**The target was not reached.** Side by side with the code before, they now save 1.5 to 2 times as many: 160,000 to 200,000 a second.

Figures are from 8-core virtual machines (EPYC, family 26) whose traffic goes through tunnels on their own cores, unless another place is named.
**Their speed drifted by a factor of two within an hour**, so only figures in one table compare. Times are µs of CPU on each node, for each change.

The fleet's writers take three times the nodes' CPU, so `--example capacity` signs its changes beforehand. It makes a million objects, and then
edits them, 32 to an offer, with 32,768 on their way.

## The roofline

The code before, with all three nodes in one process on a 32-core machine of the same family:

| work | µs | can it be less? |
|---|---|---|
| signatures: a third of the changes, 10 µs each among 32 | 3.2 | more than half is decompressing a point. Alone, a signature takes several times as long |
| parsing and hashing what peers ship | 0.9 | by half: a change crosses the network four times under load, where two would do |
| lookups in the index's files, in jobs | 1.8 | most were for trees that the overlay had |
| terms of the digest, in jobs | 0.5 | no |
| writing the log, its parity, flushes and merges | 0.9 | a little |
| TLS, sockets, waking threads, and the rest | 1.3 | |
| the saving thread | 3.8 | it has 2.5 at 400,000 a second |

That is about 12 µs, or 650,000 a second on 8 such cores. A virtual machine spent 17 to 21 µs in all at its fastest, tunnels included, and 26 at its slowest.
So **its 8 cores would be full at 300,000 to 470,000**, however the work were spread. The disk needs about 300 MB/s. The first runs
were on a loop device that gave 265, with long stalls.

## Why 100 spaces were slower than one

With changes signed beforehand they were not: 186,000 against 185,000 a second, on the large machine. The difference came from the fleet's writers.

1. **A writer sent each change as soon as it was durable,** so its offers were tiny. Their signatures took the threads that read the sockets.
2. **Verdicts then came late, and writers turned to other owners.** The nodes were offered 4.7 changes for each that they saved, and checked them all.
3. **A turn took a whole offer from every space, but only 128 changes from each peer.**
4. **Under a backlog, a stub had left the cache before its change was indexed.** Placing, the feed and indexing each read it from the index's files. Offers of under 32 changes had no look-ahead.

## What was tried

| change | by itself | |
|---|---|---|
| a writer with 32 batches unanswered gathers the next for an eighth of the oldest's wait | fleet, same nodes: 84,000 to 133,000 a second, and then the writers' machines were full. Offered for each saved: 4.7 to 1.0. CPU of a node: 53 to 24 µs | kept |
| types found by hashing; a commit's undo shares the type's hash | 4.65 to 4.01 µs of the saving thread, in one pair of runs at a load of 90, in which other threads' times moved by up to a tenth | kept |
| one lookup, kept with the change until it is indexed; look-ahead shared by all spaces, shortly before the turn, and not for trees in the overlay | with 12,288 changes on their way, no gain showed. It is for backlogs, where the three lookups were a sixth of the thread | kept |
| peers get twice what devices got | with the two rows above and serving on its own thread, fleet: about 105,000 to 120,000 | kept |
| spaces take turns; an overlay remembers where a search ended; a cache of 64 stubs, not 16,384 | not timed apart. The cache's marks had been 0.11 µs | kept |
| **types are indexed in eight shards, on four threads** | 134,000 and 138,000 to 159,000 and 160,000 a second. The saving thread went from 6.4 to 5.0 µs, and the others took 1.6. The first figures are with the shards on one thread | kept |
| transparent huge pages | 176,000 and 160,000 against 159,000 and 160,000; in one space 127,000 against 141,000 | dropped, [again](write-path.md#the-cost-of-a-change) |
| turns three times as long | 163,000 and 153,000 against 159,000 and 160,000 | dropped |

All of it together, by turns, with serving on its own thread as well:

| load | before | after | saving thread, before and after |
|---|---|---|---|
| `capacity`, 100 spaces | 106,000; 88,000 | 159,000; 160,000 | 8.2 and 10.0; 4.6 and 5.4 |
| the same, half an hour earlier | 133,000 | 197,000 | 6.7; 4.4 |
| `capacity`, one space of one type | 96,000 | 141,000 | 9.9; 6.5 |
| `machines/saves.toml` at 200,000 a second for 10 s, on three fleet machines, which were full | 52,000 | 105,000 | 18.2; 6.1, and busy for 63% of the time |
| 5,000 a second in one space, 12 writers | | | 62; 46, and 15 on the serving thread |

**The wrong guess** was that tuning would halve the saving thread. Its profile is flat and made of cache misses: thirty items of 0.05 to 0.15 µs. A miss that was removed
mostly came back at the next reader of that memory, and the gain is largest where the old code fell out of its cache.

## The shards

| way to index in parallel | |
|---|---|
| a store for each space, or eight for each node | not built: a new format, and every scrub, copy and upgrade with it |
| a job that indexes a copy | [failed before](write-path.md#indexing-a-refill-on-a-second-thread): the thread waited for it |
| an overlay for each type | not built: a page, an arena and a filter for each of 50,000 types |
| eight overlays by a hash of the type's number, lent out for one commit | built |

A lent shard is a small `Store`, so the code that indexes is the same. It has one overlay of each table, shares the runs, and copies the states of the types that it meets. The
shards' operations are joined in a fixed order into one commit, so nothing on the disk has changed, and a rollback works as before. The simulator runs them one after another, from a
single change outside the largest shard on.

The saving thread is itself a member of the pool. It takes the shards that no other thread has begun, so it never waits for one that has yet to get a core. Small commits wake nobody.

## What limits it now

The saving thread, which is 85 to 90% busy while half of the cores are idle. At 197,000 a second it took 4.2 µs:

| | µs |
|---|---|
| placing changes, and asking for look-ahead | 1.0 |
| appending them to the log, and to the unsaved ones | 1.0 |
| the rest of taking in offers and shipments | 0.5 |
| its own share of the shards | 0.7 |
| the commit, and freeing what it has indexed | 0.5 |
| shipping, and waking threads | 0.5 |

- **Logging on several threads** is the next step, for up to 2.5 µs. A record holds its predecessor's offset and is sealed for its own, so it takes two passes: one to place and size, and one to write. Not built.
- **Looking up on several threads** alone would gain about 0.3 µs, by the profile. Not built.
- **The slowest owner falls behind** while the other two save with each other, and is then sent most changes twice. Its own writers got as little as a quarter of their share.

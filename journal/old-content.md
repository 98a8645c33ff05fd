# Content for any cursor

## The problem

In [0.8.0](coming-back-in-0.8.0.md) a device that was older than a node's history got heads, and then pulled each changed tree by itself: under the saver's lock, without a codebook, and shared with nobody.
Relays sent such devices back to the owners. A returning shift cost the nodes 52 to 75 ms of CPU for each MB, and broke the promise of 60 s.

## Finding a type's old changes

The log mixes all spaces and types. The first three rows are estimates from [the costs of packs](packs.md), and were not built.

| option | cost | verdict |
|---|---|---|
| scan the log in cells of a fixed grid | 0.4 to 2 µs for each record of any type, so 9 to 46 µs for each work order, at one record in 23 | no wait for the first byte, but a quiet space pays for its node's whole log: hours for a week |
| scan for dense types, and rebuild a history in memory for sparse ones | | two mechanisms, and the second needs memory just when there is none |
| slices of ids, as for heads: each changed tree with its changes | follows the work, and starts at once | a run fits one pair of cursor and goal, and one busy tree can outgrow any run |
| **walk back from all changed trees at once, and keep the offsets** | one read for each change of the type, and another to encode it | chosen. Its runs fit every cursor and goal, and also a join |

The price is that a walk ends at the oldest change, which is the one that is needed first. So the first device waits for all of it.

| reading one record's link, in µs of CPU on a loaded machine | as a whole change | from its block's outline |
|---|---|---|
| not packed | 3.8 | 2.2 |
| packed, one record in 37 | 39 | 14 |
| packed, every second record | 7.1 | 1.2 |

An outline skips the payloads and the hashes. At these times a night's 475,000 work orders take 1 s, or 7 s if all are packed. A history that is trimmed could hand its offsets to the directory, which would spare most walks. That is not built.

## Naming a run

The first plan was a grid that every node works out from offsets, as for heads. But only the owner knows where a type's changes are dense, and a quiet type would have been thousands of empty runs.
So a run is named by its start alone, and says where it ends and where the next few start. A relay then needs no directory. Only a piece that would pass the goal is asked for again with an end.

A run starts exactly at the cursor, so nothing is sent twice. That costs each device one short run of its own. Rounding down to a block would have sent up to 2,047 changes of each type in vain.

A run is made once for each owner's log, since the three differ in order, and once for each size of frame. The second was a surprise: a link's frames grow from 32 KiB as it shows its rate,
and a scenario's second reader, whose frames had grown sooner, asked for only 20 of the first one's 34 runs. The scenarios now fix the size.

## The cache

| option | why not |
|---|---|
| files that name and check themselves, and outlast a start | each would have to prove that its log is still this one, after a restore, a refill or a rolled-back disk, and that nothing in it was erased since. Blocks would need boundaries that a new walk finds again |
| one large file as a ring | it cannot give space back, or lose one space's bytes, without holes |
| **a file for each run, known only to memory** | chosen. A start costs one more walk |

No job fsyncs, and any failure empties the cache. A quota does not show in the free space, so the saver also tells the feed when a write of its own has failed. Without that, a scenario's save never ended.
One [bug](bugs/cached-runs-of-a-dropped-history.md) came from runs that now outlive their history.

## Relays

A relay asks for runs beside its stream, and not in it, so a slow walk holds up no flush. The pool's knowledge of how far back each copy reaches is gone.

## Measured

Single runs on six nodes, on 32 cores that other work kept at a load of 60 to 280. **The times say little**, and CPU times are likely too high. In the two runs with returns the median save took 24 and 88 s.

| `tools/coming-back.sh` | with | MB for a light device | all nodes' ms of CPU for each MB; what the crowd added | core-s of each owner; of each relay |
|---|---|---|---|---|
| `quiet-night` | 0.8.0, on a quieter machine | 32.4 | 75; 72 | 2,445 in all |
| `quiet-night 21` | stored runs, and relays that fetch them | 27.9 | 23.8; 22.0 | 199 to 274; 56 to 69 |
| `tunnel 23` at a tenth, the crowd of 1,000 | also joins through the feed, and shared goals for long rounds | 6.3 | 11.7; 9.9 | 46 to 58; 31 to 32 |
| `new-tablets 22` at a tenth | the same | 18.9 | 10.5 | 8 to 10; 4 |
| the same at a load of 70 | the tests' build | 19.0 | 6.0 | 42 in all |

The target of 3 ms is not shown by any of these. In `quiet-night` the relays sent more than the owners, at 5 ms for each MB. The content was through after 24 s at the median, and the heads after 174.
The bottleneck had moved to the stubs: the owners' folders had grown by gigabytes of runs, where a device's whole return was 28 MB. The likely cause is that they were made again for each goal that had fallen out of the history.
Long rounds share their goals since then, and this run has not been repeated here.

The first run of `new-tablets` did not count. A join in log order shows a tree's earlier changes as its heads on the way, and the runner's checker knew only the last preloaded one.
It now lets a device that starts empty pass through those, and only forwards.
The second, with the same seed, broke no promise. Its joins took 9.4 s at p99, where the link needs 7.6, and had their work orders after 3.1.

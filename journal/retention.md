# Retention

**Problem.** Every device has a stub for each object, and nothing ever went away. [Periods and cutoffs](deletions.md) had their formats, and no replica acted on them.
[The manual](../docs/operating/retention.md) says how they behave now.

## Decisions

| question | chosen | rejected |
|---|---|---|
| how a feed drops a period | it vacates the type's place, and a later type takes that over. Sessions go on | resetting the space, as its deletion does. All devices would subscribe again, and the feed would lose its histories, four times in each `keep` |
| codebooks | a type's periods share one, which is stored and sent once | one for each period. A new period would start without one |
| how a device drops a period | in one commit. Then it tells apps in slices, from a snapshot of before | tree by tree. Every read and every frame would have to hide what is dead and still there |
| how `cluster expire` knows of edits | it compares each period's digest with its notes from earlier runs | the changes' times, which a wrong clock or a long stay in the outbox makes useless; times of arrival, which differ among owners and after a copy |
| where the cutoff is | at the end of the last due period that exists | at now less `keep`. Each run would add an edit to the membership, which is never trimmed |
| a key's repeat in a later period | keys are looked up by the plain type. A key that ends in `@` and a time chooses its period | a parameter for the time, in every write of every interface |
| a wrong cutoff | intake checks it against the logged rule and the node's clock | trusting the command. One wrong clock would delete everything |

The price of the digests is that a first run always holds a period back for a quarter of `keep`. The price of the snapshot is that a crash before apps were told ends their cursors.

A rule and a first named object can pass each other on the way to the log. So intake also refuses a cutoff of a type that has names.

## What periods cost

`tools/cost-of-periods.py` runs two sites side by side: 300,000 objects, 5,000 changes a second, and a tablet that is away for 30 s. In one, all nine types have five periods, and edits fall evenly on them.
That is the worst case, since real edits favour new objects. These are three cycles of a release build, on a machine with a load of about 90.

| | without periods | with | more |
|---|---|---|---|
| a return: bytes | 4.87 MB | 5.08 MB | 4% |
| a return: the tablet's CPU | 0.53 to 0.60 s | 0.61 to 0.73 s | 11 to 38% |
| a return: the nodes' CPU | about 0.2 s | | −5 to 33% |
| in step: bytes | 4.55 MB | 5.1 MB | 12% |
| in step: the tablet's CPU | | | 27 to 36% |
| in step: the nodes' CPU | | | 9 to 14% |

The aim was a tenth. A return that the link limits meets it. Bytes in step and the tablet's CPU do not. Nobody has profiled that, or run the main job at full size with periods.

## Levelling off

`tools/retention-soak.py` writes new objects and as many edits at a constant rate, with expiry and backups on timers. The aim is that each peak of the tenth `keep` is within 5% of the third's.
These are single runs of a release build on a loaded machine, with peaks in MB. In each, three devices listed the same objects at the end, and none had gone early or stayed.

| `keep`, new objects a second | which `keep` | node's disk | its memory | tablet's disk | its memory | backup |
|---|---|---|---|---|---|---|
| 120 s, 3,000 | 3rd | 566 | 553 | 493 | 80 | 190 |
| | 10th | 554 | 609 | 505 | 85 | 190 |
| 60 s, 1,000 | 3rd | 139 | 209 | 84 | 81 | 33.2 |
| | 10th | 132 | 229 | 128 | 105 | 35.0 |
| 8 s, 500 | 3rd | 22 | 99 | 13 | 37 | 2.5 |
| | 10th | 20 | 125 | 14 | 42 | 2.5 |
| | 21st | 25 | 151 | 19 | 45 | 2.5 |
| | 32nd | 21 | 155 | 24 | 45 | 2.6 |

The first run has the tool's defaults. Disks and the backup meet the aim there. **Memory misses it**, by growing 10% on a node and 6% on the tablet.
That run's writer fell behind, and made up for it with 5% more objects in the tenth `keep`. Before that, the node's peaks were between 553 and 581 MB, and the tablet's were flat from the fourth on.
In another such run, at a load of up to 300, a `keep` had between 200,000 and 550,000 objects. Peaks rose by 7 to 39% then, and the tablet's memory from 89 to 120 MB.

At lower rates the tablet's disk grows with its log of changed objects, until that has its million ids.

The defaults were run once more at 7fda2ee4. This time the writer kept up, with 360,000 objects in each `keep`, and each expiry also wiped the tablet's tables.

| peak MB in `keep` | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 10th against 3rd |
|---|---|---|---|---|---|---|---|---|---|---|
| node's disk | 529 | 552 | 555 | 567 | 579 | 562 | 575 | 552 | 561 | +1.5% |
| its memory | 517 | 491 | 506 | 463 | 491 | 500 | 498 | 528 | 557 | **+13.5%** |
| tablet's disk | 537 | 582 | 575 | 583 | 594 | 556 | 559 | 568 | 545 | −6.3% |
| its memory | 78 | 87 | 92 | 94 | 95 | 95 | 98 | 99 | 97 | **+11.8%** |
| backup | 190 | 190 | 190 | 190 | 190 | 190 | 190 | 190 | 190 | 0 |

So the uneven writer was a wrong guess. The tablet gains 3% from the fifth on. The node was still rising at the end, and nobody has profiled that.

### Why memory grows

The guess was a leak for each period. There were two, but of a few hundred bytes each. Nearly all of the growth of a node's live heap is two buffers that fill by bytes written, whatever `keep` is.

The soak ran under heaptrack with a `keep` of 4 s and 500 objects a second, for 20 and for 105 `keep`s, in a debug build. The nodes used the system's allocator, since heaptrack does not see mimalloc.
Live bytes were summed by call site.

| live heap in MB, after | 35 s | 70 s | 105 s | 140 s | 210 s | 280 s | 385 s |
|---|---|---|---|---|---|---|---|
| a node | 43.7 | 55.9 | 65.1 | 68.8 | 69.0 | 70.1 | 71.3 |
| of that, batches kept for shipping | 9.0 | 19.7 | 29.5 | 33.3 | 33.3 | 33.3 | 33.3 |
| the tablet | 4.7 | 4.9 | 5.6 | 4.4 | 4.9 | 5.1 | 4.8 |

| what grows | where | how far |
|---|---|---|
| batches kept for shipping | node | 32 MiB (`TAIL_BYTES`), after two minutes at this rate |
| the log's end in memory | node | its buffer reached 16 MiB within 30 s, and stayed there |
| the feed's cache of runs | node | 2 MB by the end, of 256 MiB. That is most of the rise after 140 s |
| recent events | device | 1 to 3 MB, within 30 s |
| the names of synced payload folders | both | **a leak**, of 54 kB in 420 periods. Fixed |
| the stash's count of downloads for each type | device | **a leak**, of 18 kB in 420 periods, and their names. Fixed |
| the list of cutoffs | node | **no limit**, by design: 166 kB after 420 periods of three types |
| vouched edits of the membership | node | 47 kB by the end. It is cleared at 65,536 edits |

Twice the tablet's heap showed 35 MB more. That is the overlay's reservation, which takes no memory until it is written.

A plain run of the same build, with mimalloc and a `keep` of 8 s, agrees. Its node stops climbing at the 15th `keep`, which is after two minutes.

| peak resident MB in `keep` | 3 | 10 | 15 | 25 | 35 | 45 | 55 | 64 |
|---|---|---|---|---|---|---|---|---|
| a node | 100 | 133 | 162 | 163 | 164 | 173 | 171 | 178 |
| the tablet | 41 | 46 | 50 | 51 | 52 | 53 | 53 | 53 |

So the aim is still missed as it is worded: it counts the filling of buffers. They were not made smaller, since they serve peers that are behind. All these figures are from before the two fixes, which are far too small to show in them.

Not explained by measurement:

- The node's resident memory rose by another 10% from the 15th `keep` to the 64th. Under heaptrack it also rose further than the live heap, from 155 to 184 MB. The cache of runs and the allocator are the likely causes.
- The run at 3,000 objects a second was not profiled. Both buffers are full within its first `keep`, so its 10% has another cause.
- In both long runs under heaptrack the writer fell behind, and its disk grew from 7 MB to about 80 MB. In the plain run it stayed at 11 MB. With so short a `keep`, late writes may have filled the refused list.

## Tests

A third of the seeds play `retain` and `expire` among their faults. 300 of them made 1,384 cutoffs. Seeds that restore the cluster play none, since the simulator's operator would build on edits that the restore has lost.
`retention` in `crates/cli` tests restores on real processes. The scenarios are `retention` and `relays::expiry` in `crates/sim`.

A seed found that `fetch` could succeed with neither an object's last change nor its cutoff, while the membership was still on its way. A device now waits for that before it believes that a period is empty.

Eight planted bugs were seen caught. Two more were not, by 48 seeds, and have no test:

- A session keeps its cursor in a place that another type has taken.
- The feed records a change that was logged before its cutoff was saved.

## Left

- A device that has never synced puts new objects in the plain type. Once that has expired, they are refused.
- Tables have no column for `expires_ms`.
- The timer has not been run under systemd.

# Heads for any cursor, and joins

## The problem

In 0.8.0 a cursor from before a node's history led to a comparison, and so did every join. No device shared that work with another.
[The baseline](coming-back-in-0.8.0.md) shows the result: from 25 minutes away, the nodes set the time, at 6 to 9 times the link's.

The index knows when each tree last changed, so one scan finds all that a cursor lacks. But it has only the latest heads, and a round needs those at its goal.

## Options

Only the last was built. The costs of the others are estimates.

| option | what stands against it |
|---|---|
| A snapshot of the index with each cut | It copies the overlay under the saver's lock. A crowd that returns over a minute has 120 goals, and so 120 scans |
| Cache encoded heads, send them as they are, and then what has changed since | A cursor says what a device has at least. On an owner that was down, a current device has an old one, and cached heads would take it backwards. Nothing stored bounds what a device has seen |
| Move all long rounds to a few common goals | Cursors that differ still multiply the scans. Unshared, a scan costs about 17 ms for each MB |
| **Scan once into stubs at an edge, and merge them with the history for each goal** | Chosen. Heads are exactly those at the goal, so devices, cursors and changes of node needed no change. A merge that nobody shares should cost about 2.5 ms for each MB |

A tree that has changed since the edge gets its earlier heads from the log. So stubs are a function of their name, and a cache of them can be lost at any time.

## What went wrong

**Goals that left the history.** The first version made such a goal its own edge, as a rare case. With a tenth of the history on a busy machine, each owner cached
1.5 to 2.3 GB of runs, where one edge takes about 24 MB, and heads took 150 s. That fits one scan for each goal. A round now moves once to a cut that follows from a grid.
A thin link does not, and still pays a scan for its goal.

**A wait at the start of each type.** A join of 2,000 types took 622 turns, against a test's limit of 500, since each type waited for two jobs. Sessions now ask 32 types ahead.

**A full tablet.** The index of a type that was new to it now came in the feed and did not fit, so the heads that let its saved photos go never came. Such a device lists by comparison, as before.
A long backlog of heads in a type that it already follows may block it in the same way. That has not been tried.

**One seeker for all of a comparison's roots** would read every root between two distant trees. It now searches anew after 512. Its gain was not measured by itself.

## Joins

A join could take the heads of its selected types and then pages, or their changes from the start of the log. The second was chosen: first changes bring their roots, and no tree
has to be pulled because it moved meanwhile. It has two costs. An object passes through its earlier values, as in any return. And the first join at an owner made 3.1 reads for
each change of one long history, where pulls made under 2. Later joins share those.

Types took turns in 0.8.0, so that work orders did not wait behind logs. They now go in the app's order, but one that lacks at most 256 changes waits for none.

Rebuilding a history in memory had one user left, a relay whose new owner has just started. That owner now tells it of the gap, and the rebuilding is deleted.

## Measurements

These are of heads, [stored content](../docs/internals/old-changes.md) and relays together, with other changes of 0.9.0. **Each is one run**, of `tools/coming-back.sh` against 05f3fbe2.
CPU is that of all nodes, in ms for each MB: all of it, and what the crowd added.

| on a quiet machine | p99 | the link's time | MB | CPU | work orders at p99 |
|---|---|---|---|---|---|
| `headline 21` at a tenth: baseline | 4.8 s | 3.6 s | 8.9 | 4.7; 3.1 | 2.6 s |
| now | 5.0 s | 3.6 s | 8.9 | 5.1; 3.4 | 1.3 s |
| `quiet-night 22` with 300 devices: baseline | 90.8 s | 12.3 s | 30.8 | 61; 50 | 86 s |
| now | 15.4 s | 9.3 s | 23.3 | 13.5; 3.6 | 4.6 s |
| `new-tablets 23` at a third: baseline | 37.6 s | 33.6 s | 84.1 | 21 | 31.9 s |
| now | 26.1 s | 25.1 s | 62.7 | 8.7 | 4.0 s |

The host took 469 s from the new `quiet-night`, and 6 s from the old. Its saves took 5.4 s at p99, against 0.1 s. Whether the host explains all of that is not known.

The new `new-tablets` does not count: the checker knew only the last head of each preloaded object, and reported the earlier ones that a join now shows. With that mended, a run at a tenth broke no promise.

`absences 21` ran on a machine with a load of over 100, so its times are too long. The baseline's are from its own page.

| stands for | p99: baseline; now | the link's time now | MB | CPU added |
|---|---|---|---|---|
| 1 minute | 0.1; 0.5 s | 0.1 s | 0.22; 0.21 | 14; 16 |
| 5 minutes | 0.9; 1.2 s | 0.3 s | 0.69; 0.68 | 26; 20 |
| 10 minutes | 1.5; 1.4 s | 0.4 s | 1.12; 1.11 | 32; 13 |
| 25 minutes | 8.5; 3.2 s | 0.8 s | 2.87; 1.97 | 39; 8.3 |
| 1 hour | 23.6; 6.3 s | 1.5 s | 9.10; 3.70 | 43; 7.1 |
| 3 hours | 77.2; 8.4 s | 3.7 s | 20.8; 9.24 | 60; 3.1 |

So the cliff is gone, but no run has met the 3 ms. Nothing has been profiled.

**Not measured:** any row at full size, `tunnel`, a week away, bytes against their true floor, and a tablet's peak memory.
`night-hundredth` was cut off after 450 s of a play of 260 s, on a machine with a load of nearly 200. Why it had not ended is not known.

## At full size

[The page of that time](performance-0.8.0.md#longer-absences-and-new-tablets) has the runs on a quiet machine, which came later.

Before them, half of `tunnel`'s crowd returned on a machine with a load of 80. It took 54 s at p99 where the link needs 29, although the nodes used under 4 cores.
Each node had made 4,000 to 7,000 runs in jobs, and a link seemed to run dry whenever one was late. Two things were changed, and their gains were not measured apart.

- A session asks three runs ahead, not one.
- Goals were shared for half a second, so a crowd that came over 5 s had ten sets of runs. That time now grows with the round, to 8 s after ten minutes away.

The crowd after five minutes still costs more CPU than in 0.8.0: 7.3 ms for each MB against 4.6. It has not been profiled. Its 500 tablets have fewer to share each run with.

`night-hundredth` ran over again on a busy machine, and this time the nodes' counters were read. The crowd was in step, but the writers had saved only 1.8M of their 2.2M changes.
The machine could not write the night that fast. The row has still not been played to its end on 0.9.0.

## Against absence

![Time, bytes and the nodes' CPU against what was missed](plots/absences.svg)

That is `instep-fleet plot crowds` of `absences 57` and `absences-after-restart 57`, with the nodes of ca40ac1b, no large payloads and one change in each preloaded object.
The points stand for 1, 5, 10 and 25 minutes, 1 and 3 hours, and a week at 5% of the peak rate. Neither run broke a promise.

Both ran on a machine with a load of about 200, so the times are too long. The writer was up to 45 s behind, which adds as many minutes to each absence, so the first four points say little.

| stands for | MB | the link's time | p99; after a restart | CPU added, in ms for each MB |
|---|---|---|---|---|
| 1 hour | 4.9 to 5.4 | 2 s | 4.2; 3.5 s | 2.0; 2.2 |
| 3 hours | 10.3 to 10.8 | 4.2 s | 8.4; 7.7 s | 2.3; 2.7 |
| a week | 23.5 to 23.8 | 9.5 s | 14.3; 19.1 s | 2.3; 2.8 |

## Damaged caches, on real processes

`widenings_outlast_damaged_caches_a_dead_node_and_a_restart_of_all_nodes` in `crates/fleet` flips, cuts and removes the nodes' cached runs while 18 devices widen. Returns from before the history have no such test on real processes.

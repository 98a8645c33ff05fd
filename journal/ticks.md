# Saving small spaces on long ticks

**Problem.** Nearly all of Larkspur's CPU goes to its small spaces. With 290 changes a second on a node, a round served about two, and took up to 14 messages and several fsyncs.
The target was 550 µs for a change, where another load had given 1,600. That is a ratio of 0.34.

`tools/cost-of-a-change.py` plays `depots.toml`: 67 uneven spaces and 1,000 devices for each node, with a new seed each time, and the runner checks every promise.
A change costs 2,130 µs there on three nodes and 1,740 on nine, all serving included. All runs below counted.

## Each change by itself

Seven clusters of three nodes ran side by side on one machine of 32 cores, 57 to 61% busy, with switches in one build. All but the first had groups and homes.
The host took 40 s from the processors in the first of the three runs.

| change | µs | messages | wake-ups | save: median; p99 in ms |
|---|---|---|---|---|
| none, and no homes | 2,251, 2,139, 2,178 | 3.7 | 15.9 | 7 to 9; 64, 19, 23 |
| none | 2,117, 2,158, 2,133 | 3.9 | 16.2 | 6 to 9; 68, 18, 21 |
| every offer waits for a tick of 16 ms | 1,709, 1,624, 1,634 | 2.0 | 11.0 | 14 to 15; 53, 25, 26 |
| of 32 ms | 1,514, 1,387, 1,434 | 1.0 | 9.0 | 22 to 24; 50, 40, 40 |
| **of 32 ms, unless somebody waits or 12 have gathered** | 1,514, 1,414, 1,446 | 1.2 | 9.2 | 19 to 21; 55, 39, 39 |
| **what no save depends on waits 64 ms** | 2,048, 2,029, 2,058 | 3.6 | 15.7 | 6 to 8; 46, 15, 16 |
| **[one thread for quiet connections](quiet-connections.md)** | 1,684, 1,613, 1,686 | 3.0 | 9.1 | 9 to 10; 63, 25, 35 |

The fixed ticks are the commits "Save on ticks of 16 ms under steady load" and "Save on ticks of 32 ms under steady load". The adaptive one costs at most 2% more than the second, and spares those who would notice.
In the simulator, where no write takes over 19 ms on short ticks, a writer that waits for each save takes 17 ms beside casual ones, and 30 if their tick holds it up.

Then ten clusters had all of that, and one thing more or less. The machine was 63 to 70% busy, and differences under 5% are within the noise.

| change | µs | |
|---|---|---|
| none | 1,063, 1,087, 945 | |
| a long tick of 16 ms | 1,198, 1,297, 1,102 | dropped: 8 ms quicker, but 1.4 messages and 4.6 wake-ups |
| each offer causes a turn, as it always has | 1,042, 1,142, 968 | so it still does |
| huge pages | 1,023, 1,021, 899 | dropped: 5% for [a third more memory](allocator.md#huge-pages) |
| one phase for all of a space's beats | 1,050, 1,076, 960 | dropped |
| devices' heartbeats every 5 s | 1,001, 1,047, 997 | dropped |
| the third owner's records wait for the heartbeat | 1,019, 1,047, 1,021 | kept: see below |

**The wrong guess** was that a prototype's gains would add up. Once nothing wakes a thread for a heartbeat or a beat, having fewer of them gains little.

## Telling who waits

| option | verdict |
|---|---|
| the offer says so | An app calls `sync` only after its offer has left. |
| the space's rate | A waiting writer on a 60 ms link makes ten changes a second. So do the spaces that bring a fifth of Larkspur's small changes, which would triple the rounds. |
| the writer never has two offers out | An app with two threads that each wait would lose three quarters of its pace. |
| **six offers in a row, each within 100 ms of the last one's round** | A new connection counts as waiting, so commands are not slowed. |

A writer that has paused has its next six saves on long ticks, and one on a link of over 80 ms has all. One that makes ten changes a second at random is now and then taken to wait.
All writers of `flat-3.toml` are such, and its nodes have a third of the load, so a change there takes 2.3 messages and 10 wake-ups.

## More nodes

In virtual time, nine nodes took 1.39 messages for a change where three took 0.93, since each link then has one role and shares no frames.
It fell to 1.21 when a follower came to pass records on only with the heartbeat, and that moved onto the lazy tick. Thirty take 1.26, and a test holds all three under 1.3.

That needs links between groups to rest: 23 further peers at four heartbeats a second would take the whole budget. Co-owners in turn keep the times of a small cluster at any size.
The price is that another node's memory of how long a log was, which is one sign of a rewound disk, can be seconds old. The co-owners' is as fresh as before.
Those links have since [gone altogether](local-changes-of-map.md#links).

## All of it

The commit before the first ticks, which has groups, took turns with "Measure capacity with writers that wait for each save". Other work lies between the two.
The three workloads ran side by side. The machine was 60 to 77% busy with the old code, which flatters it, and 48 to 52% with the new.

| | before | after | target |
|---|---|---|---|
| `--times 3`: µs for a change | 1,719, 1,742, 1,736 | 937, 922, 920 | 0.34 of before: **missed** at 0.53 |
| its messages; wake-ups; fsyncs | 4.9; 14.4; 0.90 | 1.19; 3.17; 0.24 | 1.3; 3.5 |
| its save in ms: median; p99 | 13 to 15; 43, 59, 37 | 25; 48, 49, 49 | 25; 60 |
| `flat-3.toml`: µs | 2,384, 2,351, 2,405 | 1,398, 1,319, 1,354 | |
| `flat-30.toml`, against that | 1.21, 1.26, 1.21 | 1.11, 1.15, 1.12 | 1.10: **missed** |
| `--example steady -- full`: 30 nodes, against ten clusters of three | not measured | 66, 65, 66% of about 107,000 a second | 90%: **missed** |
| 300 idle nodes on the one machine | not measured | not ready after 30 s, with all cores full | 5 s: **missed** |

The ten clusters did not measure at exactly the same time, which flatters them. Sixty idle nodes took 0.018 of a core each on a loaded machine, where [they once took 0.07](a-hundred-nodes.md). The target is 0.012.

## What is left

This is a profile of three nodes on a loaded machine, with the dropped changes on as well. It is flat: in the profile before it, no function of ours had 1%.

| work | share |
|---|---|
| writing to devices, about nine times for a change, mostly in the kernel. Loopback adds the receiver's side | 23% |
| the saver's turns, of which indexing is a quarter | 25% |
| the feed | 10% |
| checking the signature, nearly always alone | 8% |
| reading sockets | 8% |
| fsyncs and other jobs | 6% |
| the node's status, for its log and the runner | 2% |

The writes and the signature alone are about 300 µs, so this load's roofline is above the 245 µs that the target was set from.
Checking a tick's signatures together might gain 4%. Fewer writes need a longer flush, which every device would notice.

Every turn still goes over all links several times, and 300 nodes open 89,700 connections. At 60 nodes, turns are 58% of an idle node and of a start.
Linking only co-owners would remove both costs. The run of 300 and the loss of capacity at 30 were not profiled.

## With links between co-owners alone

`tools/cluster-costs.py` ran three times at e7a5ff49, on a machine that ran nothing else. Its host was contended during the third run of capacity.

| | measured | target |
|---|---|---|
| 30 nodes' capacity, against ten clusters of three | 93, 93, 87% | 90%: **missed** once |
| a change on 30 nodes, against 3 | 1.06, 1.07, 1.05 | 1.10 |
| 300 idle nodes: ready; cores each | 0.9 to 1.2 s; 0.0084 to 0.0088 | 5 s; 0.012 |
| µs for a change | 950, 882, 861 | 550: **missed** |
| its messages; wake-ups | 1.16; 3.2 | 1.3; 3.5 |
| its save: median; p99 | 21; 41 ms | 25; 60 ms |

This is a profile of 10 s at that commit. Three nodes spent 871 µs on a change, on a machine that other work kept 98% busy.

| work | share |
|---|---|
| the saver's turns | 26% |
| writing to devices | 18% |
| the feed's visits | 15% |
| checking the signature | 11% |
| jobs, fsyncs among them | 6% |
| reading sockets | 5% |
| the node's status | 1.5% |

The allocator takes 10%, spread over all of those. The target needs 37% less, which is more than any one of them.

Two ways to check signatures were timed by themselves, as medians of 1,000 in each of three passes. Neither is in the code, and neither was measured in a cluster.

| way | µs for a signature | |
|---|---|---|
| a batch of one, as now | 85, 91, 88 | |
| a plain check | 67, 72, 70 | would spare about 2% of a change |
| a batch of three by one author | 39, 42, 41 | about 5% at best, since a tick's offers have different authors |

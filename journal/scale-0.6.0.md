# Figures from many machines, up to 0.6.0

[docs/reference/scale.md](../docs/reference/scale.md) has today's.

Figures from runs on many machines. [Workloads](../docs/internals/workloads.md#a-run-on-several-machines) says how to make such a run. Each figure is from one run
unless a count is given, and each workload's merged record was checked against every promise, except where noted. Figures are of 0.6.0. The sections that say so are from earlier builds, as is
the figure marked †.

| measure | target | measured | |
|---|---|---|---|
| Larkspur: 40,000 tablets, 30 nodes, 2,000 spaces, 600 s | no violation | none, in two runs | met |
| its crowds | 8 s | medians of 7.8 to 16.8 s; longest 37.5 s, or 94 s while widening | **missed** |
| its longest save | 2.5 s | 1.84 s | met |
| its busiest node's CPU | 2× the mean | 1.24× and 1.32× | met |
| stall in saving: a node killed; silent | 1 s; 2 s | 0.71 s; 1.58 s, over 20 seeds†. In Larkspur, a save of 1.8 s | met, **missed** in Larkspur |
| changes saved per second by three 8-core nodes, over 100 spaces | 400,000 | 160,000 | **missed** |
| a wiped owner's digest is current | 10 s; 30 s on a quarter of its CPU | 0.2 to 4.6 s; 13.3 s | met |
| it is whole again | 80% of the link | about that without writes, on a link too uneven to prove it | **missed** under writes |
| capacity for each node at 30 nodes, against 3 | 90% | 73%, inferred (before 0.5.0) | **missed** |
| a space with no writes and no devices | 20 KB, no traffic | 7 to 8 KB, none (before 0.5.0) | met |

Not run: 100 nodes, a fleet of 1,000 machines, and Larkspur with an owner of its busy space wiped.

## The machines

Virtual machines with AMD EPYC cores and 4 GiB a core, with their data on disk. Each ran one node or one part of the fleet, and had 8 cores
unless noted. An fsync took under a millisecond. The same work took up to twice as long on one machine as on another, or in another hour.

Traffic went through tunnels that use the machines' own cores, with packets of up to 60,000 bytes. With plain TCP, a machine received about 4 Gbit/s, whether it had
2, 4 or 8 cores, and sent about 8. One pair of machines got 0.5 to 2.5. In the runs that were not measured again, a machine received 1.8 Gbit/s and sent 4 to 6.

CPU and memory are the kernel's figures for the node's process. A thread's busy share is the node's own metric, which includes
any time that the thread waited for a processor.

## Larkspur

Two runs with default options: `larkspur.toml` with seed 1, and `machines/larkspur-widening.toml` with seed 2. Each has 11.8M objects, 8,202 real and 31,800 light
devices, and 600 s of play. The 31 nodes had 4 cores each. The fleet had 66 machines of 4 cores, but for two of 8 with the busy space's main writers.
Clocks were allowed to differ by 30 ms.

| measure | seed 1 | seed 2, with more widening |
|---|---|---|
| promises broken, over 37M probed trees, 88M sightings and a full reading of every replica | none | none |
| changes saved a second, which is all that were offered | 14,399 | 14,412 |
| saves, with round trips of up to 60 ms: median, p99, longest | 0.05, 0.26, 1.84 s | 0.04, 0.19, 1.72 s |
| content lag; stub lag, at p99 | 0.57; 1.43 s | 0.37; 1.34 s |
| the longest lag, but for [the runner's own](../docs/internals/workloads.md#a-run-on-several-machines) at 0 s | 10.9 s | 20.3 s |
| the other spaces' 6,000 returns of real tablets: median, p99, longest | 0.35, 1.4, 1.7 s | 0.33, 1.2, 2.3 s |
| widenings by 400,000 trees; the real ones' median, at about their links' rate | 831; 45 s | 1,668; 41 s |
| the node added at 260 s: digests current, whole | 12.1 s, 13.6 s; 1.0 GB | 9.0 s, 13.4 s; 1.1 GB |
| the node wiped at 400 s, which did not own the busy space: the same | 3.7 s, 9.1 s; 1.2 GB | 3.7 s, 9.0 s; 1.4 GB |
| digests identical after play, which ends in a crowd | 12.1 s | 9.5 s |
| a node's CPU time: mean, most | 669, 833 s | 668, 880 s |
| a node's most memory; most disk | 2.0 GB; 7.3 GB | 2.0 GB; 7.0 GB |
| all nodes send: between crowds; in one | 27 to 33; up to 46 Gbit/s | 29 to 33; up to 49 Gbit/s |

Every 100 s, 1,000 of the busy space's 10,000 tablets return after 60 s away, on links of 20 Mbit/s. These are the times to step of each crowd's
20 real tablets, as the median and the longest, and the longest of its 980 light ones, widening or not. The fastest take 7.5 s, and a quarter are within 8 s.
A tablet that is also widening needs about 40 s more of its link. The longest real time leaves such tablets out; theirs is in brackets if it was longer.

| crowd at | meanwhile | seed 1: median, longest | light | seed 2: median, longest | light |
|---|---|---|---|---|---|
| 90 s | an owner is killed | 7.8, 10.3 s | 29 s | 8.5, 37.5 s (48 s) | 88 s |
| 190 s | | 8.8, 19.0 s | 13 s | 7.8, 15.3 s (94 s) | 48 s |
| 290 s | a node has just been added | 10.7, 16.5 s | 89 s | 13.4, 19.3 s (53 s) | 82 s |
| 390 s | a node is wiped | 15.5, 24.8 s (75 s) | 124 s | 13.7, 16.8 s (65 s) | 87 s |
| 490 s | | 16.8, 34.9 s | 106 s | 12.7, 16.2 s (67 s) | 79 s |
| 590 s | writes stop | 13.4, 16.4 s | 66 s | 12.1, 14.4 s | 60 s |

**In the later crowds the limit is the three owners.** [Relays](../docs/internals/architecture.md#hot-spaces) carry nearly all of the busy space's 28 Gbit/s. But once a relay has run for about four minutes, it sends
returning tablets back to its owner, [probably because](real-machines.md#larkspur-in-full) it then keeps less than a minute of the busiest type. Such an owner serves
250 to 530 at once, at 2.3 to 4.2 Gbit/s, where it holds itself back, and with its serving thread 70 to 100% busy. Relays now trim their history by age, which is meant to cure this.
That change came after these runs, and **has not been measured on machines**.

No fleet machine received more than 0.9 Gbit/s, though a few had no processor time to spare.

## Refills

An owner of a large space is wiped and starts again empty. `targets/refill.toml` has 5,000 changes/s, 20 small spaces beside the large one, and no crowd.
These runs, and those of the next two sections, are of builds from shortly before the final one.

| the large space | the three nodes are on | digests current | whole | received | median space |
|---|---|---|---|---|---|
| 300,000 objects, two runs | one machine, in memory | 0.34 s | 0.7 s | 0.37 GB | 0.14 to 0.22 s |
| the same with ten times the history, two runs | the same | 0.24 to 0.32 s | 2.2 to 2.5 s | 2.4 GB | 0.42 to 0.51 s |
| 3M objects, three runs | one machine, in memory or on disk | 1.1 to 1.2 s | 6.7 to 7.2 s | 3.4 GB | 0.16 to 0.24 s |
| 3M objects | three machines | 4.6 s | 39.5 s | 3.4 GB | 0.16 s |

Without writes, a copy runs at 970 to 1,030 MB/s in one machine's memory, and 570 to 800 on its disk. Between two machines it ran at 101 to 182 MB/s, by turns with
plain TCP at 94 to 216. [The journal](copying.md#the-roofline) has the method.

*Not measured again on the final code:* `aged.toml`, with 17M changes of history and a crowd, on 4 + 3 machines. The wiped owner's digests were current after 1.1 s, and it was whole
after 39 s, with 7.1 GB at all that its machine could receive. Real tablets were in step after 10.7 s at the median, against 11.7 s without the history.

## Slow owners

`targets/hot-owners.toml` has Larkspur's busy space, through a lost owner, an added node and a wiped owner. It ran on nine machines with 1,000 tablets in place of
5,000. Each owner had four cores, and `tools/slow-cores.py whole` stopped it for 15 ms of every 20. No promise was broken.

| measure | measured |
|---|---|
| the wiped owner: digests current; whole | 13.3 s; 91 s, with 4.1 GB |
| saves: p99, longest | 0.43 s, 3.2 s |
| six real tablets in step: median, longest | 7.5 s, 9.0 s |
| digests identical after play | 3.4 s |

## Saving

Changes saved a second by three nodes, when more are offered than they can take. The rates are the nodes' own counts, and no promises were checked.

| load | saved |
|---|---|
| 100 spaces, signed beforehand on one machine: `instep-server`'s `--example capacity -- 100 1000000 2000000 32 CLUSTER` | 159,000 and 160,000; 197,000 in a faster hour |
| the same with one space of one type | 141,000 |
| `machines/saves.toml`, cut to 200,000 a second for 10 s, from three machines | 105,000; the fleet's machines were full |

One thread places and logs the changes of all a node's spaces, and [is the limit](saving-on-cores.md#what-limits-it-now). Up to four index them. A node used 4 of its 8 cores.

## Faults

*Not measured again on the final code.* `workloads/faults.toml`, seeds 1 to 20, each on three machines that were about half idle: one for the four nodes, and two for the devices. No promise was broken.

| measure | least and most of the 20 seeds |
|---|---|
| longest save when a node is killed, rewound or wiped | 0.39 to 0.71 s |
| the same when it freezes or is cut off | 1.13 to 1.58 s |
| the same when it returns | 0.44 to 0.85 s |
| digests identical after play | 1.1 to 1.4 s |
| the wiped node's digests are current; it is whole, with 270 to 540 MB | 0.35 to 0.78 s; 0.9 to 2.8 s |

`machines/faults.toml` takes its faults from outside: four 2-core nodes, 20 spaces, 1,080 changes/s, and 144 real and 400 light devices on three 4-core machines.
A power cut drops all that was not fsynced. Two runs shared these faults. Neither broke a promise, and digests agreed 1.4 s after play.

| fault | times | longest save |
|---|---|---|
| one node loses power, for 2 or 8 s | 4 | 1.1 s |
| a machine with a third of the devices loses power, for 4 s | 1 | 1.8 s |
| all nodes lose power for 5 s, once on slowed disks | 3 | 7.0 s |
| all nodes lose power, and again 2 s after they start | 1 | 5.0 s |
| all nodes and all devices lose power | 1 | 3.6 s, with the devices' own time down left out |
| all nodes lose power, and one stays off for 30 s | 1 | 33 s: [its spaces wait for it](../docs/reference/guarantees.md#where-they-end) |
| one node is cut from the others, both ways or one way | 2 | 0.8 s |
| nodes and devices are split in two halves, for 12 s | 1 | 12.7 s, for devices that can reach only one owner |
| one node's disk does 30 operations a second, for 20 s | 1 | 2.8 s |
| a fifth node joins, and then one of the first four leaves | 2 | 0.5 s |

## The main job

*Not measured again on the final code.* Here the network is the limit, so these are not the job's [figures](performance-0.9.0.md#the-main-job). They show what a crowd does to nodes whose links are too slow for it.
No promise was broken. Waits are those of the real returning tablets, as the median and the longest.

| payloads | nodes + fleet machines | returns | time to step | a return takes | longest save | what was full |
|---|---|---|---|---|---|---|
| JSON | 3 + 6 | 78 | 7.9, 10.9 s | 13.3 MB | 4.2 s | the fleet's machines, at 1.6 to 2.1 Gbit/s each |
| random | 3 + 6 | 78 | 12.0, 17.1 s | 18.0 MB | 3.5 s | the same |
| JSON, four seeds | 3 + 10 | 312 | medians of 7.5 to 9.1; 31.3 s | 13.4 MB | 6.8 s | the two nodes left, at 3 to 7 Gbit/s each, in the two seeds examined |
| JSON, two cycles | 9 + 17 | 52 | 8.5, 27.6 s | 13.7 MB | 1.1 s | not established; relays took 3 to 7 s to start sending |

| lighter runs, in `workloads/targets` | measured |
|---|---|
| `thin-link.toml`, with the three nodes on one machine | four tablets at 5 Mbit/s were in step within 28.8 s (target 33 s) |
| `steady.toml`, on 3 + 4 machines | a tablet's save took 104 ms at p99, on a 60 ms round trip; content lag 128 ms; stub lag 1.23 s; 1,100 tablets took 2.5 to 2.8 node cores |

## Figures from before 0.5.0

*Not measured again.* These come from older and noisier machines, and broke no promise.

`machines/scale-N.toml`, on 4-core nodes. Each node adds 60 spaces, 3,000 changes/s, 120 real and 1,200 light devices.

| nodes | changes/s | cores for each node: mean, most | core thread busy: mean, most | most memory | save p50, p99 |
|---|---|---|---|---|---|
| 3 | 9,000 | 1.31, 1.55 | 66%, 86% | 615 MB | 39, 163 ms |
| 10 | 30,000 | 1.50, 1.62 | 86%, 96% | 675 MB | 50, 159 ms |
| 30 | 90,000 | 1.48, 1.58 | 91%, 99% | 705 MB | 84, 299 ms |

Saves include a round trip of 20 or 60 ms. The core thread's mean gives the 73% above. That is an inference, since no run went to saturation.

| run | measured |
|---|---|
| `machines/hot-N.toml`: one space, with 1,000 tablets for each node | 3, 6 and 12 nodes sent 9.0, 18.4 and 38.6 Gbit/s, with content lags of 3.6, 7.7 and 20 s at p99 |
| `machines/grow.toml`: an eleventh node joins ten | 0.92× its share was moved. 0.6.0 [copies files](copying.md), which moves more |
| `larkspur-tenth.toml`, on one 32-core machine | the busiest node used 2.3× the mean CPU; the busy space has 63% of the writes there, against 36% in Larkspur |
| a restarted node with 2,000 idle spaces | 6.9 KB of memory for each with 100 objects, and 7.9 KB with 1,000; 1 KB/s to its peers in all |

## Examples for sizing, from 0.1.0

These were measured on 4-core virtual machines.

| a node's load | cores | core thread busy | memory |
|---|---|---|---|
| 180 spaces with 9,000 changes/s in all, and 1,320 devices | 1.3 to 1.5 | 66% among 3 nodes, 91% among 30 | 0.7 GB |
| the mean of 30 nodes with 2,000 spaces and 40,000 devices, sending 1 Gbit/s each | 1.0 | 48% | 1.1 GB |
| among those, an owner of the space with 5,000 changes/s and 10,000 devices | 1.1 to 1.4 | 55 to 77% | 1.5 GB |

# Figures from many machines, of 0.9.0

This was the manual's page until 0.11.0.

These figures come from runs on many machines, of 0.9.0 unless a section says otherwise. **Each is of one run.** [Workloads](../docs/internals/workloads.md#a-run-on-several-machines) says how to make one, and defines the measures.
A "promise broken" is a failure of [the runner's checks](../docs/internals/workloads.md#what-is-checked), which end with a reading of every replica.

*Larkspur* is the fleet that instep is designed for: 40,000 tablets, 30 nodes and 2,000 spaces of up to 3M objects, of which a busy one takes 5,000 changes a second.
Three times Larkspur has not been run. [Capacity](performance-0.9.0.md#the-cluster) has been measured on one machine only with this version, and power cuts on real machines last with 0.7.0.

## The machines

They were virtual machines with 4 GiB a core, with their data on disk. Each ran one node or one part of the fleet. An fsync took under a millisecond.

The machines were uneven. The same work took up to twice as long on one as on another, and in some runs a quarter of them lost 25 to 65% of their processor time to other tenants. Traffic went
through tunnels, with packets of up to 60,000 bytes, and the tunnels used the machines' own cores. A machine of 4 cores was full when it counted about 3.1 as busy, of which a node got about 1.6.

| plain TCP from a 4-core machine, 31 at once | rate | cores that the machine used |
|---|---|---|
| 16 flows at full speed | 1.4 to 9.8 Gbit/s, median 4.2 | about 1.5 |
| 320 flows of 17 KB, 17 times a second, as for tablets in step | 0.74 Gbit/s | 0.85 at the median |

A node's CPU and memory are the kernel's figures for its process, so they leave the tunnel out.

## Larkspur

`larkspur-json.toml` has 11.8M objects, 8,202 real and 31,800 light devices, and 600 s of play. 831 tablets widen by 400,000 trees within five minutes, which is the rate of 10,000 an hour.
It ran with seed 21 on 31 nodes of 4 cores, which were profiled meanwhile. The devices had 96 machines of 4 cores, but for two of 8 with the busy space's main writers.

| measure | target | measured | |
|---|---|---|---|
| promises broken, at 14,400 changes a second | none | none | met |
| a crowd's time to step, at p99; its slowest | 6; 8 s | 5.3 to 6.5 s; 5.6 to 8.2 s | **missed** by one crowd of six |
| a widening, over its link's time | 1.3 | 1.01 at the median, and 3.5 at most | **missed** |
| content lag at p99: all devices; the busy space's tablets | 0.3 s | 0.23; 0.48 s | met; **missed** |
| those tablets' stub lag, at p99 | 1.5 s | 1.39 s | met |
| the longest save | 1.5 s | 8.0 s. The median is 0.06 s, and the p99 0.29 | **missed** |
| all nodes' CPU between crowds | 14 cores | 19.4 cores | **missed** |
| the busiest node's CPU between crowds | 2× the mean | 2.3× | **missed** |
| a node's most memory; most disk | | 2.2 GB; 6.3 GB | |
| all nodes send: at the median; at most | | 21; 42 Gbit/s | |

The longest save took 0.7 s when an owner was killed, and 4.2 s while one was wiped. That of 8.0 s came at 532 s, and spent 3.4 s on its own machine before it was made.

Every 100 s, 1,000 of the busy space's 10,000 tablets return after 60 s away. A return takes 12.1 MB, which is 4.8 s of its 20 Mbit/s link. The table has the median, the p99 and the longest time to step
in seconds, over the real and light tablets that were not also widening. The 80 that were took up to 93 s.

| crowd at | meanwhile | all tablets | the 98% whose own machine was under 80% busy |
|---|---|---|---|
| 90 s | an owner is killed | 5.0, 5.3, 5.6 | the same |
| 190 s | | 5.1, 5.4, 7.8 | the same |
| 290 s | a new map has just come into force | 5.1, 5.6, 6.2 | the same |
| 390 s | an owner is wiped | 5.1, 6.5, 8.2 | 5.1, 5.6, 6.5 |
| 490 s | that owner refills | 5.3, 5.8, 6.7 | the same |
| 590 s | writes stop | 5.1, 5.6, 5.9 | the same |

**Owners of 4 such cores have little to spare.** During the refill, one of the two other owners had 0.3 of a core idle, and widenings took up to 154 s in place of 25.
That run's light devices could [pull far more than real ones](bugs/widenings-stall.md) while they widened.

## Refills

A wiped or added node first gets its digests, and then its content. It serves a space only once it has all of it. These are the refills of that run, under full load.

| the node | digests current | whole | received |
|---|---|---|---|
| added at 260 s, for 167 small spaces | 2.3 s | 7.8 s | 1.0 GB |
| an owner of the busy space, wiped and started again at 420 s | 10.5 s, against a target of 5: **missed** | 91 s | 6.4 GB |

The second is 70 MB/s, where plain TCP sends at least 180. The target of 80% of what the link has to spare is **missed**.

## Back from a shift

In `machines/back-from-a-shift.toml`, 10,000 tablets that have each missed 1M changes return within five minutes, on 15 Mbit/s. One zone of three is down, which leaves two owners and 18 relays of 4 cores.
It ran with seed 22, and the devices had 44 machines. Later tablets receive more, since they also lack what the earlier ones wrote while offline.

| time to step | the link needs | median | p99 | longest |
|---|---|---|---|---|
| all 10,000, against a target of 30 s at p99: **missed** | 21 to 27 s | 25.8 s | 32.0 s | 53 s |
| the 98% whose own machine was under 80% busy | 21 to 27 s | 25.7 s | 28.0 s | 43 s |

144 tablets took over 30 s, and 130 of those were played by two of the 44 machines.
No promise was broken. An object that the app named was current after 1.0 s at p99, and the longest save took 2.2 s. The nodes used at most 22 cores, and sent up to 42 Gbit/s.

## Many tablets widen

In `machines/full-widening.toml`, 10,000 tablets each widen by 400,000 trees within ten minutes, while the space takes 5,000 changes a second. That is six times Larkspur's rate.
It ran at about b37c7db6, with seed 23, on 30 nodes of 4 cores. The devices had 25 machines, and 60 of those that widened were real. An owner was dead for 40 s half way.

| measure | measured |
|---|---|
| promises broken | none |
| widenings that ended | all, the last after 640 s |
| a widening of 64 MB: median; p99; longest | 26; 33; 44 s |
| the same over its link's time, against a target of 1.3 | 1.01; 1.13; **1.46** |
| 1,500 returns of other tablets: median; longest | 5.0; 5.9 s |
| content lag at p99 | 0.21 s |
| saves: p99; longest, against a target of 1.5 s | 0.15; **1.56 s** |
| all nodes' CPU between crowds; a node's most memory | 13.4 cores; 1.5 GB |

No widening had to [queue](../docs/internals/old-changes.md#overload).

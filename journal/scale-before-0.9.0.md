# Figures from many machines, before 0.9.0 was finished

[full-size.md](full-size.md) has the story of these runs, and of the later ones.

## Larkspur

`larkspur-json.toml` has 11.8M objects, 8,202 real and 31,800 light devices, and 600 s of play. 831 tablets widen by 400,000 trees, which is half the design's rate.
It ran at f047549d, on 31 nodes of 4 cores. The devices had 78 machines of 4 cores, but for two of 8 with the busy space's main writers.

| measure | target | measured | |
|---|---|---|---|
| promises broken, at 14,400 changes a second | none | none | met |
| a crowd's time to step, at p99; its slowest | 6; 8 s | 6.5 to 10.7 s; 14 to 21 s | **missed** |
| a widening, over its link's time | 1.3 | 1.02 at the median, and 4.2 at most | **missed** |
| content lag at p99: all devices; the busy space's tablets | 0.3 s | 0.97; 10.9 s | **missed** |
| those tablets' stub lag, at p99 | 1.5 s | 13.1 s | **missed** |
| the longest save | 1.5 s | 13.6 s. The median is 0.08 s | **missed** |
| all nodes' CPU between crowds | 14 cores | 23.9 cores | **missed** |
| the busiest node's CPU | 2× the mean | 1.8× | met |
| a node's most memory; most disk | | 2.2 GB; 6.2 GB | |
| all nodes send: at the median; at most | | 21; 51 Gbit/s | |

The lags and the longest save say little about the nodes. A fifth of the devices' machines were nearly full, and that save spent 13.2 s on its own machine before it was made.

Every 100 s, 1,000 of the busy space's 10,000 tablets return after 60 s away. A return takes 12.1 MB, which is 4.8 s of its 20 Mbit/s link. The table has the median, the p99 and the longest time to step
in seconds, over the real and light tablets that were not also widening. The 30 or so of a crowd that were took 31 to 34 s at the median.

| crowd at | meanwhile | all tablets | the 78% whose own machine was under 80% busy |
|---|---|---|---|
| 90 s | an owner is killed | 5.1, 10.1, 14.7 | 5.1, 8.2, 12.0 |
| 190 s | | 5.1, 8.4, 20.8 | 5.1, 7.8, 9.3 |
| 290 s | a new map has just come into force | 5.1, 6.5, 14.7 | 5.1, 5.5, 6.1 |
| 390 s | an owner is wiped | 5.1, 10.0, 19.4 | 5.1, 5.8, 6.1 |
| 490 s | that owner has just been refilled | 5.1, 6.8, 14.4 | 5.1, 6.6, 7.2 |
| 590 s | writes stop | 5.1, 10.7, 14.2 | 5.0, 9.7, 11.4 |
| all six | | 93% within 6 s | 96% within 6 s |

The slow returns of the last column were passed between [relays](../docs/internals/relays.md) on weak machines.

### With relays chosen by their spare time

A later run played the first 500 s on another seed, with 120 machines for the devices. **It was stopped before the replicas had been read, so it checked no promise, has no lags, and does not count.**

| crowd at | all tablets | the 89% whose own machine was under 80% busy |
|---|---|---|
| 90 s | 5.1, 6.6, 10.9 | 5.1, 6.1, 6.7 |
| 190 s | 5.1, 5.9, 9.0 | 5.1, 5.4, 5.6 |
| 290 s | 5.2, 6.3, 10.2 | 5.2, 5.9, 6.2 |
| 390 s | 5.1, 6.6, 21.9 | 5.1, 5.7, 6.2 |
| 490 s, while the wiped owner refills and writes stop | 5.3, 9.1, 11.5 | 5.3, 8.6, 11.5 |
| all five | 97% within 6 s | 99% within 6 s |

The nodes took 21.4 cores between crowds, and the longest save 9.4 s, of which 9.3 s were on its own machine. Two things were worse. Light widenings took 7.8 times their link's time at p99, against 1.5.
The wiped owner's digests took 16 s, and it was whole after 90 s.

## Refills

A wiped or added node first gets its digests, and then its content. It serves a space only once it has all of it. These are the refills of that run, under full load.

| the node | digests current | whole | received |
|---|---|---|---|
| added at 260 s, for 161 small spaces | 2.6 s | 6.8 s | 0.9 GB |
| an owner of the busy space, wiped and started again at 420 s | 8.5 s, against a target of 5: **missed** | 62 s | 6.5 GB |

The second is 104 MB/s, where plain TCP sends at least 180. The target of 80% of what the link has to spare is **missed**.

## Back from a shift

In `machines/back-from-a-shift.toml`, 10,000 tablets that have each missed 1M changes return within five minutes, on 15 Mbit/s. One zone of three is down, which leaves two owners and 18 relays of 4 cores.
The devices had 48 machines. A return takes 39 MB at first and 50 MB at the end, since later tablets also lack what the earlier ones wrote while offline.

| time to step | the link needs | median | p99 | longest |
|---|---|---|---|---|
| all 10,000, against a target of 30 s at p99: **missed** | 21 to 27 s | 25.8 s | 36.8 s | 51 s |
| those of the first 200 s | 21 to 27 s | 24.4 s | 27.4 s | 51 s |
| those of the last 100 s | 27 s | 28.8 s | 39.3 s | 44 s |

No promise was broken. An object that the app named was current after 1.6 s at p99, and the longest save took 1.6 s. The nodes used at most 33 cores, and sent up to 42 Gbit/s.

Near the end, relays were past `--serve-mbit-s`, and handed returning tablets to each other. They now hand on tablets that are in step first, which has not been run at this size.

## Capacity

These figures are of 0.7.0, before nodes were kept in groups. [Performance](performance-0.9.0.md#the-cluster) has later ones from one machine.

`machines/capacity-N.toml` gives each one-core node 30 spaces, 30 writers and 200 light tablets, and offers it 9,000 changes a second for 20 s. That is more than it can save, so its
core is full until the writers have drained. The capacity is the changes offered over the time until all digests agreed.

| nodes | changes saved a second, for each node | against 3 nodes | promises broken |
|---|---|---|---|
| 3, in three clusters | 2,340, 2,460 and 2,760 | | none |
| 10 | 1,810 | 72% | none |
| 30 | 1,000 | 40% | none |
| 100 | the cluster did not become ready in 3 minutes | | |

The tunnel and other tenants took 30 to 40% of each node's core, so these rates are low, and only their ratios carry over. [The journal](real-machines.md#capacity) has what is known of the causes.
A start has since been made [cheaper for many nodes](a-hundred-nodes.md), which has not been tried on 100 machines.

## Faults

These figures are of 0.7.0 too. `machines/faults.toml` takes most of its faults from outside. It has four 2-core nodes, 20 spaces, 1,070 changes a second, and 144 real and 400 light devices on three 4-core machines. A
power cut drops all that was not fsynced. One run had all these faults in turn. It broke no promise, and digests agreed 1.4 s after play.

| fault | longest save |
|---|---|
| one node loses power for 3 s | 1.0 s |
| all nodes lose power for 5 s | 7.0 s |
| one node is cut from the others for 12 s | 1.5 s |
| one node's disk does 30 operations a second, for 20 s | 14.7 s; 0.8.0 [fixes a cause](bugs/a-photo-stays-with-a-node-whose-disk-is-slow.md) |
| a machine with a third of the devices loses power for 4 s | 1.9 s |
| nodes and devices are split in two halves for 12 s | 13.9 s, since some devices can reach only one owner |
| one node's packets are delayed by 40 ms, and 3% of them are lost | 0.7 s |
| all nodes and all devices lose power for 4 s | 7.1 s, with the devices' own time down left out |
| a node starts again from an old disk | 2.4 s |
| a node is wiped | 1.4 s |
| a fifth node joins, and then one of the first four leaves | 1.0 s |

Not tried: a machine that is destroyed during a copy, and two sites with packets of 1,500 bytes.

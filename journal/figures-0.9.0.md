# The figures of 0.9.0

[The manual's page](performance-0.8.0.md) had come to mix three versions, and several targets had been measured only beside other work. So they were run again on virtual machines of 32 cores that ran nothing else.
[The page of that release](performance-0.9.0.md) has the results. This entry has what it leaves out: the other side of each comparison, and the doubts.

## Against 0.8.0

`tools/coming-back.sh headline`, with seeds 9530 to 9532, alternately. 05f3fbe2 is 0.8.0 with [the corrected runner](honest-light-devices.md).

| | 05f3fbe2 | db4a6e3b |
|---|---|---|
| time to step at p99 | 5.92, 5.95, 5.77 s | 6.02, 5.96, 5.78 s |
| the slower of two tablets without a cursor | 5.20, 5.23, 5.35 s | 5.57, 5.42, 5.71 s |
| saves: median; p99 | 15, 17, 15; 153, 173, 99 ms | 20, 19, 19; 232, 228, 212 ms |
| the nodes' core-seconds | 187, 200, 190 | 212, 211, 203 |
| what the crowd added, in ms for each MB | 3.0, 2.8, 2.8 | 3.0, 2.8, 2.7 |
| processors waited for the host's | 4, 21, 66 s | 15, 9, 34 s |

There is no gain for a minute away. The crowd adds the same in both, so the further 8% of CPU is spent on the steady load. It was not profiled here.

The same comparison was made again at 3eea11bc, with seeds 9701 to 9703. The manual gives these runs. All six counted, and none had a violation.

| | 05f3fbe2 | 3eea11bc |
|---|---|---|
| time to step at p99 | 7.10, 5.84, 5.80 s | 5.59, 5.80, 6.38 s |
| the median | 6.04, 5.04, 5.15 s | 5.07, 5.12, 5.54 s |
| the slowest | 7.58, 6.44, 6.59 s | 5.69, 6.05, 6.91 s |
| the slower of two tablets without a cursor | 6.44, 5.53, 5.64 s | 5.26, 5.47, 5.83 s |
| saves: median; p99 | 17, 16, 16; 599, 92, 161 ms | 18, 21, 21; 225, 214, 258 ms |
| the nodes' core-seconds | 201, 191, 194 | 195, 217, 216 |
| a node's peak memory | 1,463, 1,328, 1,368 MB | 1,675, 1,595, 1,533 MB |
| what the crowd added, in ms for each MB | 3.0, 2.7, 2.8 | 2.9, 2.6, 3.0 |
| the runner was late by | 479, 44, 52 ms | 43, 67, 97 ms |
| processors waited for the host's | 19, 18, 16 s | 6, 2, 20 s |

These show no gain either. The two faster runs of 3eea11bc had the quietest host, and in the slowest run of 05f3fbe2 the runner itself was late.

## Against the first working version

`workloads/targets/scaled.toml`, three alternations:

| | 530ebac | a1c68c4b |
|---|---|---|
| time to step at p99 | 24.9, 26.6, 24.6 s | 6.35, 6.38, 6.54 s |
| the nodes' core-seconds | | 183 to 191 |
| saves at p99 | | 200, 109, 190 ms |

At about that commit, three runs of the peers' workload gave 1.10 to 1.13 s for a return, 4.7 s for a join, and 1.76 to 1.80 s for a widening. The widening's bytes need 1.64 s, so its target of 1.85 leaves three round trips.

## Capacity at 30 nodes

The ratio to ten clusters of three was 66%, and is now 93, 93 and 87%. Both the code and the method have changed: the ten clusters are now measured over the same seconds.
One cluster saved 94,443, 88,421 and 77,112 changes a second, and ten saved 101,982, 94,833 and 88,781. The machine's processors waited 8, 28 and 56 s for the host's during those rounds, so the rates fell as the host got busier.

A change in a small space still costs 861 to 950 µs, against 550. Of 882, the threads for peers took 324, serving 268, quiet spaces 190 and saving 88.

## An idle machine can have a busy host

Three runs at de792b23 had a host that kept the machine's processors waiting. 0.8.0 did not run beside them.

| | processors waited | crowd: median; p99 | saves: p99; longest | the nodes' core-seconds | the runner was late by |
|---|---|---|---|---|---|
| `headline 9401` | 569 s in 371 | 8.8; 11.4 s | 2.2; 2.7 s | 265 | 2.0 s |
| `burst 83` | 423 s in 361 | 8.0; 9.8 s | 1.7; 1.9 s | 268 | 0.3 s |
| `slow-relays 9402` | 414 s in 114 | 3.9; 4.6 s | 2.5; 2.8 s | 388 | 0.3 s |

No promise broke. In the first run the median tablet's link stood idle for about 4 s, and the ten slowest had each used two nodes.

On a quieter host, at d74e0a99:

| | processors waited | crowd: median; p99 | saves: p99; longest | the nodes' core-seconds | the runner was late by |
|---|---|---|---|---|---|
| `burst 9403` | 65 s in 298 | 6.3; 7.3 s | 0.93; 1.14 s | 198 | 0.9 s |
| `slow-relays 9404` | 9 s in 103 | 3.7; 4.0 s | 0.09; 0.68 s | 280 | 0.04 s |
| `night-hundredth 81` | 44 s in 294 | 24.7; 27.2 s | 0.11; 0.51 s | 726 | 1.3 s |

So the burst misses its target on either host. At their peaks the runner took 23 cores and the nodes 7. Tablets that stayed on one node took 6.2 s at the median, and those that moved 6.8.
In the night the runner took up to 26 cores, and the machine was 97% busy. One machine cannot say how much of either time is the nodes' own.

## The tablet, side by side

A run on a busy machine had [suggested](tablet-store.md#cpu) that a catch-up had become a fifth dearer. It has not. Both versions ran at once, with 3M objects, on a quiet host:

| | 0.8.0 (ccdbf577) | 7fda2ee4 |
|---|---|---|
| time to step on a quarter of a core | 7.18, 7.71, 7.28 s | 7.40, 7.29, 8.20 s |
| its CPU | 1.70, 1.81, 1.72 s | 1.72, 1.67, 1.93 s |
| CPU on a whole core | 1.94, 2.07, 1.91 s | 1.91, 2.07, 2.11 s |
| flash for a catch-up | 61 MB | 46 to 48 MB |
| in step for 42 s: CPU; flash | 6.5%; 1.20 MB/s | 6.4%; 0.95 MB/s |
| reads; writes in step, at p99 | 0.74; 9.6 ms | 1.17; 4.4 ms |
| a bare fsync meanwhile, at p99 | 5.7 ms | 1.8 ms |

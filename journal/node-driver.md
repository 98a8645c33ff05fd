# Driving a node: keeping saves quick while devices read

The node is one state machine on one thread. TLS, signature checks and disk jobs run around it. The question was whether
a save stays quick when readers take all that the node can send.

All figures come from `cargo run --release -p instep-server --example serving`: three nodes with `threads = 4` and
their clients in one process, over loopback, on a 32-core AMD EPYC virtual machine. **The machine was busy with other
work throughout (load average 48 to 130)**, so only runs next to each other compare, and none is a best case. One writer
saves a change every 5 ms, while 1,000 connections each keep two page requests open. With no readers a save took 2.3 to
3.0 ms at the median.

## Saves under bulk

The first driver gave peers a lane of their own into the core, and cut the core's work into 0.5 ms slices. The guess
was that this would be enough, the core being the one shared thing. It was not: the median save rose to about 50 ms.
The likely cause, reasoned and not profiled, was tokio's run queue. A save crosses a link's task about ten times (the
offer, the membership check and its answer, the shipped change and its acknowledgement, each out and in, and the
verdict), and each time it stood behind hundreds of tasks that had a page to encrypt.

Two remedies were built, and run in turn, twice, at a load average of 86 to 130:

| driver | commit | GB/s | save p50, ms | save p99, ms |
|---|---|---|---|---|
| one runtime for all links | ed22fea | 4.2, 4.0 | 54, 52 | 129, 118 |
| peers on a runtime of their own | be26d5a | 1.9, 3.2 | 65, 40 | 138, 92 |
| one runtime, and long writes take turns | 51dedb3, with the devices' runtime passed for both | 2.8, 3.6 | 47, 33 | 120, 81 |
| **both** | 51dedb3 | 3.6, 5.7 | 24, 14 | 59, 40 |

Neither alone is clear of the noise. Together they more than halve the wait and cost no throughput, so both stay. Six
later runs with both, at a load average of 48 to 67, gave 4.4 to 8.1 GB/s, a median save of 5.5 to 17 ms, and a p99 of
16 to 48 ms. That is still several times the idle figure: readers on unshaped links keep every thread busy, and the
threads compete for cores with the readers themselves.

The separate runtime needs a socket to change runtimes after its handshake, since only then is a caller known to be a
peer. A second port for peers would have avoided that, at the price of a second address for every node in the map and
in every firewall. It was not built.

## Reconnect storms

9,000 connections arrive at once, shake hands and subscribe. Three runs each, in turn, at a load average of 48 to 67.
A storm lasts under a second, so each run has only 4 to 29 saves: read these as a direction, not as a measure.

| accepting | all served after, s | slowest save on a link already up, ms | one more caller connects and saves, ms |
|---|---|---|---|
| as fast as possible | 0.75, 1.02, 0.54 | 44, 64, 13 | 15, 22, 5 |
| **1,000 a second for each thread** | 0.79, 0.79, 0.80 | 3, 7, 21 | 343, 263, 167 |

At this size the unpaced node does not collapse, so pacing does not make the storm end sooner. It is kept because it
bounds what handshakes can take from established links at any size, for about the same total time. The cost is that a
newcomer, a restarting peer included, waits its turn in the backlog. A larger storm was not tried: the process's limit
of 20,000 open files holds both ends of each connection.

## Signatures

A frame over 2 KiB is checked on a pool, several of one connection at a time, and handed to the core in order. So one
importing device or one peer is not held to a single core's rate. Shorter frames are checked where they are read, which
saves a single change two thread hand-overs. The threshold is an estimate, and was not tuned.

## Not bounded

Frames waiting for the core have a budget, for each connection and in all. A member's frame that is still arriving does not count
against it: that is at most 4 MiB for each connection, allocated only as its bytes come. Other keys have [a share of their own](bugs/strangers-can-exhaust-a-node.md).

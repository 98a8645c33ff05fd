# Saving on two of three owners

**Problem.** A save must survive any one machine, never admit a write made after a saved revocation, and not pause when a
node dies. Idle spaces must cost nothing, and three nodes should save 100,000 small changes a second.

## Choices

These were made by reasoning, and their alternatives were not built.

- **Two connections for each pair, one for each log.** With one, the nodes must agree on who dials and which duplicate to
  keep, and an acknowledgement waits behind the other direction's backlog. With two, an acknowledgement lives and dies with
  its connection, which is all it takes to void those from before a wipe. Thirty nodes have 870 connections.
- **Recovering is kept by peer, not by space.** A wiped node does not know which spaces it had. A list of the peers not yet
  read answers for every space, known or not, and fits in each `Pong`.
- **A ledger beside the log, not notes inside it.** It describes only what is already fsynced, so it adds nothing to a group
  commit, and a log shorter than the ledger says is proof of loss.
- **Records learnt from one peer are forwarded to the other at once.** Holding them back would halve the traffic (measured:
  990 bytes a change, for records of about 250), but a `Pong` must come behind them, and under load there is a `Ping` in every
  turn. A batch names its origin, so the receiver drops a repeat without looking at its changes.

## Refilling an empty node

Reading both peers in full sends everything twice. In a cluster of three the node now reads one and takes over its cursor
on the other. The first attempt still moved 4.5 MB for 2.2 MB of changes: the refilled node shipped its copy straight on to
the second peer, which said what it already had only at its first heartbeat. `Follow` now says so, and a test holds the
total under 1.1 times. Larger clusters still read both co-owners.

## Speed

These are the first version's figures. [What a change costs a node](write-path.md) goes on from them.

`cargo run --release -p instep-server --example saving -- CHANGES`: three nodes and the writers in one process, on a 32-core
AMD EPYC that other work kept at a load of 50 to 110 throughout. These are lower bounds, and too noisy to compare with each
other. **The targets of 100,000 a second, for saving and for refilling, were not reached in any of them.**

| code | disk | changes | saved/s | refilled/s | restart |
|---|---|---|---|---|---|
| first version, under `perf` | ext4 | 900,000 | 32,679 | 66,312 | 1.07 s |
| first version | ext4 | 1,500,000 | 36,270 | 53,877 | 0.70 s |
| the store's paged overlay, under `perf` | tmpfs | 1,200,000 | 59,988 | 87,561 | 0.43 s |
| refill from one peer | tmpfs | 3,000,000 | 51,627 | 76,906 | 0.15 s |
| 4016bf9, two runs | tmpfs | 1,500,000 | 51,553; 31,576 | 72,082; 81,678 | 0.38 s; 0.34 s |

The restarts follow a stop of an idle node, so they have little to replay. In the second profile each node's one core
thread took about 11 µs a change, which caps it near 90,000 a second on that crowded machine. Index lookups were over 35%
of it, the digest 6%, and the tracking of unsaved changes about 10%. Every owner indexes every change, so the next step
would be to take index updates off that thread.

## What went wrong

- The end of a recovery was written lazily, so a new cluster that lost power within a second of reporting ready needed all
  three nodes again. It is now written at once.
- A peer that restarted with an old memory of a wiped node sent it into recovery a second time, where it could wait for ever
  on a node that was being replaced. The simulator found it. The ledger now lists the boots that have been made up for.
- A node with a full disk left offers waiting, since the `Pong`s were behind records that it could not acknowledge. It now
  turns them away at once.

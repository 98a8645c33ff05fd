# A backup that follows the cluster

**The problem.** The shipped backup ran every hour. So the loss of a cluster cost up to an hour of whatever no device held, and most
of the corners of a restore lay in that hour: a rival that takes a saved name, one key that makes two objects, an expiry that is undone.
The aim was two seconds, with 2,000 spaces and 5,000 changes a second, in a format that a bucket could hold later.

## Options

| option | why not, or what it gave |
|---|---|
| The existing run, in a loop | It lost 0.85 s in a trial with 20 spaces. But it leaves 86,400 packs a day, rewrites the catalog each second, and has every node write its ledger twice a second. Pruning or checking stops it for as long as they take |
| Appending to an open pack | Few files, but a bucket cannot append, and a torn end looks like damage |
| Nodes push a stream | It would save a quarter of a second on average, and take a second protocol with its own flow control. Nodes of 0.10.0 could not be followed |
| **The same passes twice a second, into immutable segments that a job merges** | Chosen. One engine serves both kinds of backup |

## What followed from that

- **Two writers that never wait for each other.** The passes only add segments, each with the notes that the catalog needs. The job alone
  replaces the catalog. The one thing that flows back is a forgotten cut, after damage. The catalog ignores later cuts of such a space until a
  segment says that a full run has begun, so no order of kills can skip the damaged part.
- **Times inside blocks.** One time for each merged pack would have made `--until` four minutes coarse. Splitting packs at deletions, as runs did, would make a
  file for each erasure. So a block lists its parts, each with its time, and that splitting is gone.
- **Readers take no lock,** since a bucket has none, and a reader must not hold up an erasure. They keep the unmerged segments in memory.
  If pruning replaces a pack under them, `verify` starts again, and a restore says that it has to be repeated.
- **Four connections to each node.** On one, a space's backlog or a video stands ahead of everybody's latest changes.
- **The lag is a claim that the simulator checks.** Each time the backup states it, what a power cut would leave of its disk must have all that was saved by then.

## Measured

`tools/following.py`, with three nodes, 2,000 spaces and 5,000 new objects a second. **These are unoptimised builds, on a machine that other
builds kept at a load of 30 to 90 on 32 cores.** So the CPU figures are upper bounds, and the waits show only that no effect stands out of that noise.

| | |
|---|---|
| lost when everything is killed at a random instant | 0.06, 0.08, 0.30, 0.44, 0.47 and 0.67 s. In a busier period, in which saves alone waited up to 0.2 s: 0.00, 0.20, 0.38, 0.49, 0.49, 0.96, 1.42 and 1.46 s |
| median wait of a save, in three alternating pairs | alone 5.7, 5.6 and 6.9 ms; followed 5.1, 7.2 and 6.5 ms |
| its p99 | alone 20, 15 and 37 ms; followed 14, 25 and 21 ms |
| the medians in that busier period | alone 27, 13 and 41 ms; followed 8, 95 and 54 ms |
| saves in the two long runs, which had no control | a median of 43 ms and a p99 of 0.65 s, at a load of up to 200. Repeat this on a quiet machine |
| cores of a node | alone 0.75, 0.77 and 0.93; followed 0.72, 0.91 and 0.90 |
| the backup's process | 0.09 to 0.11 cores, and at most 145 MiB through two merges |
| files in 500 s | 2 more packs, which is 360 a day, and at most 499 segments at a time. A pack with grants or purges has a spare too |
| traffic while idle | 27 kB/s, with the nodes' own |

## Wrong guesses

- **That rounds could repeat the plain request.** Each then named every space four times, and an idle cluster sent 1,154 kB/s, or 100 GB a day. Now both ends remember the last round.
- **That every pass should leave out a space whose barrier is slow.** That needed no new message. But in a long run on a slow disk, up to 12 busy spaces
  failed for over 5 s. The likely cause is that each pass also had an idle space, which passed at once. Now only a round does that, and such a space then gets a pass that waits.
- **That a silent node's connection should be closed.** A far node could then never answer within the 600 ms. Its spaces move on, and its answer is read and dropped.

## What is left

- A space that is taken in full gets its new changes only after its old ones. That happens after a restore, after damage, and when all three of its owners change.
- Segments wait while the job compares a full run or checks a pack's payloads. Pruning does stop to merge.
- A merge writes everything a second time, also during a first run.
- A segment has no spare copy of its grants. Its loss has all spaces taken again.

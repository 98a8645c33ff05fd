# Setting a damaged log apart

**Problem.** Streams passed over records that could not be read, and [much machinery](holes.md) made up for that. Each of five versions found new wrong
answers in it. One was still known: a node that had a change's children and not the change could call a further one saved that only it had.

## Options

| option | verdict |
|---|---|
| set one space apart | The log is shared, and a stream cannot tell whose change an unreadable record held. |
| blank the range in place, and recover by streams | Needs no second log. But it destroys what follows from the range, which may be the only copy, or else needs the holes again to mask that. |
| write the sound part afresh, then recover by streams | The node is out for a replay of its whole log, and is then streamed both peers' logs. |
| throw the log away | Loses saved changes if two owners have damage in different places while the third refills. |
| **set it apart, start empty, copy, then salvage** | The peers see a wipe, which is well tried. All that is new happens on one node, and can only add changes. |

The price is a whole refill for any damage past parity, room for a second log, and tablets that compare once if they resume on that node.
The node starts again through `Node::open`, so no state in memory has to be reset by hand.

## Results

Three real nodes on a machine with a load of 50 to 130, with their data in memory. One space of 1M objects, a log of 450 MB, and 64 KiB of it zeroed.

| case | ready after | the old log is gone after |
|---|---|---|
| a wipe, for comparison (3 runs) | 2.4 to 2.7 s | |
| one damaged owner (3 runs) | 2.0 to 2.6 s | 6.9 to 7.2 s |
| two damaged owners, and the third wiped (1 run) | 56 s, with every object | 57 s |

The sources of the node and the store lost 1,031 lines and gained 884. Seeds 0 to 20,999 passed in both families.

## Wrong guesses

- **That everything should wait for the salvage.** Then a peer's plain restart stopped the space for as long as it took to read the old log. A node that has read two
  owners which kept their data has all that was saved, so now only a second loss makes anybody wait.
- **That the salvage could always wait for acknowledgements,** to bound its memory. The run with two damaged owners hung, which no seed had shown: theirs are too small
  to reach the bound. The peers were pledged to each other, so their acknowledgements did not count, and they could not release the pledge before the salvage ended. The node now stays in
  `Reading` until then, where any acknowledgement lets it index. So does a space whose copy failed and is streamed.
- **That the node should pledge at once before it starts again,** as at a clean stop. If it then died, its partner was bound to it although the third had been away for seconds.
  It waits for the usual pledge instead, and serves the rest meanwhile.
- **That only a peer in reach can be a second loss.** A review killed the wiped owner once it had been read, and the node served before its salvage. It now remembers that it heard of a loss.
- **That a node need not say that it knows of damage.** One seed in 21,000 took it for whole in the quarter second before it set its log apart.

## What stayed

Fetching a tree's history, and ending sessions when that may bring a piece of a batch. Streams need them without any damage: they did in 4 of 3,000 seeds, each
after a seal. `lost_boots` stayed too, so that one loss does not start two recoveries.

A record that the disk has lost is no longer shipped from memory instead.

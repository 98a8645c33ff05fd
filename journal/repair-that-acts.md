# A repair that acts, and alerts that page only for a person

**The problem.** `cluster repair` removed only nodes that did not answer it, and only down to three quarters. So three nodes were never mended, and a
node that was cut off, full or hung stayed for good. Two critical alerts fired while every space saved, and none watched the timers.

## Spares

| option | why not |
|---|---|
| Nodes in the map that own nothing | It changes the map that devices read, and the majority |
| A spare polls the nodes for a map with its key | Nodes give only the map in force, which waits for the spare. And the repair could not tell a dead spare, so it would begin a change that never ends |
| **A spare listens, and the repair gives it the map** | Chosen. The nodes and the protocol between them do not change. The spare also says how much room it has |

A spare gets its number when it is used, since numbers may never fall behind the highest that a cluster has had.

A spare that died or was cut off during its copy held the change up for good, with a second one standing by. The repair now withdraws such a change, also while it is
waiting for it. At first it knew its own change by the shape, which [missed three cases](bugs/a-repair-waits-for-a-failed-spare.md), so it now notes
its spares. A withdrawal uses the spare up, so a spare gets at least 30 s.

## Of no use for how long

| clock | |
|---|---|
| The peers' time without a link | Used, as for a dead node. It covers a cut and a hung disk, but not a full one |
| A timer in the node | It starts again with each crash |
| **What each run has seen, in the cluster's folder** | Chosen for all else. It takes two runs, and runs over 15 minutes apart begin anew |

Progress is a fall, since the last run, in the spaces, bytes or payloads that the node lacks, or a recovering node's folder growing. The size of the log
would not do: a node that falls ever further behind still adds to it. Comparing with the best run so far would not either, since a refill first finds
out how much it lacks. A node whose figures jump about is thus left alone, and the repair fails for a person to look.

At first a run that got no answer went on with an earlier run's count, for the sake of crash loops. So one brief fault, and then a cut between the node and the
operator alone, replaced a sound node. Now silence ends the count if a peer has a link with the node, and the count is acted on only in a run that the node answers.

A node that answers goes only if both co-owners of each of its spaces work. When one writer fills three disks, no node is at fault.

With `--after 5s`, on three nodes with writes going on, a full node was replaced at the third run, one that was cut off at the third, and a hung one at the fifth. A
refill over 8 Mbit/s outlasted four runs and was left alone. The cases are in `checks/bugs/cases/spares.py`.

## Alerts

A node cannot know whether its spaces go on without it. So nodes now report by group of three owners, and a space counts as stopped only if no
owner that answers says otherwise. That replaced the count of nodes that are down, which paged for any work on a zone. A group with no owner left reports nothing, so
another rule looks for groups of the present map that have gone. `checks/bugs/cases/alerts.py` plays ten states past a real Prometheus, and wants the exact set of alerts in nine.

## A second disk

The flag alone would have left `verify` and a restore from the node's folder without its payloads, and a start without the flag would have fetched them all again. A symbolic link
in the data folder serves all three, and shows an unmounted disk by leading nowhere. The node still opens the disk as one of its own, for its lock and its room.
The reserves stay on the first disk, since they are room for the log.

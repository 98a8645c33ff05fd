# The operator's changes of a cluster

**Problem.** A command changed one node, so a lost zone could not be rebuilt. A map was proposed before its new node existed, and whatever the disks had. Groups get equal ranges of ids, so with uneven spaces
the fullest node had half as much again as the mean, and nothing could move a space.

## Waiting for new nodes

A new node can start only with a map that has it, and the map should be proposed only once the node has answered.

| option | verdict |
|---|---|
| give the node a file of its own, and leave `cluster.toml` alone | The manual of 0.8.0 has operators copy `cluster.toml` to the new machine. Not built |
| **put the map in `cluster.toml` as a draft** | A device may be set up with a draft that is never chosen, and would refuse another map of that version. So the next map skips the version |

`--no-wait` still proposes at once. Scripts for 0.8.0 start the node after it returns, and nobody would be left to propose.

Empty nodes that meet only each other take themselves for a cluster that has lost every disk. So a map has to keep one running node.

## Connectivity

Votes travel between co-owners, and a fitted table may fall apart without one zone. Both options were built.

| option | result |
|---|---|
| the table gets ranges that are one prefix wide, with owners on both sides of each gap (commit 6fddc020) | Connected in every property test. A table that has grown from 3 to 300 nodes has 5.0 co-owners for each, against 4.6. It cannot use a node that is down, and helps no table that exists already |
| **nodes add links by themselves** | It holds for any table, so the first was deleted |

## Adding many nodes

Node by node, the first newcomers would use up the slices, since each gives one seat in a map. So they take seats in turn. The figures are the fullest node against the mean, and the most new owners of a space.

| nodes | 30 and 10 | 30 and 15 | 30 and 30 | 3 and 27 | 150 and 150 |
|---|---|---|---|---|---|
| | 1.11; 1 | 1.25; 1 | 1.17; 2 | 1.09; 3 | 1.33; 2 |

The property test found that a newcomer could get no seat at all if the same map removed nodes. Such a node now gets a further turn.

## Rebalancing

| choice | not taken | why |
|---|---|---|
| an old cluster moves a sixteenth of every group's range | a sixteenth of all ids in one run | Six nodes would take it all, each a third of its share at once, and free only a sixteenth |
| spaces move to groups that exist | one owner changes | That copies a third as much, but each move gives three nodes further peers, which is what groups are there to avoid |
| small spaces move by runs of ids | a pin for each | A pin takes 34 bytes of the map, and a run about 12 |
| load is connected devices | changes a second | Nodes count those for no single space. A space with one heavy writer is underrated |

With sizes and devices that each fall as 1/n, the fullest and the busiest node against the mean:

| nodes; spaces | before | after | maps | share of all copies moved | pins |
|---|---|---|---|---|---|
| 9; 200 | 1.54; 1.19 | 1.03; 1.04 | 4 | 16% | 7 |
| 30; 2,000 | 1.49; 1.27 | 1.05; 1.09 | 3 | 11% | 23 |
| 120; 6,000 | 1.40; 1.67 | 1.09; 1.09 | 2 | 9% | 80 |

I had taken it that the ids before a range's first space always keep its group alive. The property test merged two ranges so that one began at a space, and the next map moved all of it. A group's last range now stays.

I had also expected a node to grow by a sixteenth on the way to groups. But a file is compacted only once a fifth of it is dead. On 12 real nodes of 0.8.0 with 86 MiB each, the mean rose to 108 MiB, and the largest
folder from 106 to 168. Ten seconds after the last map they were 86 and 92.

## On real processes

`checks/reshaping` with its defaults: 30 nodes in three zones, and 96 spaces with 260 MB. Each space has a writer that waits for each save and then for 0.25 s, which makes about 300 saves a second.
These are debug builds, on 32 cores that other work kept at a load of about 55 in the first run and 140 to 200 in the second. Each cell has the time until the cluster was healthy, and the longest save. No answer was wrong.

| drill | first run | second run |
|---|---|---|
| nothing | 0.19 s | 0.38 s |
| a zone of ten is killed, and rebuilt at new addresses | 4.0; 0.46 s | 8.5; 0.82 s |
| the same with frozen nodes, which close no connection | 57; 0.63 s | 64; 2.25 s |
| ten nodes are added | 5.0; 0.74 s | 10.3; 1.25 s |
| a stuck change is aborted beside a dead node | 1.9; 0.27 s | 5.5; 0.52 s |
| a repair, with `--after 3s` | 6.4; 0.30 s | 8.4; 0.75 s |
| a space of 50 MB is moved | 1.4; 0.29 s | 4.8; 0.65 s |
| a node gets another address | 1.0; 0.18 s | 3.5; 0.53 s |
| a rebalancing, in 9 maps | 13.5; 0.50 s | 22.2; 0.78 s |
| a cluster of 0.8.0 is upgraded and rebalanced, in 23 and 22 maps | 55; 1.14 s | 67; 1.34 s |
| one of its zones is then rebuilt | 4.9; 0.51 s | 9.2; 1.15 s |

The one save of 2.25 s has not been explained. A third run of that drill, at a load of 120, gave 0.49 s.
A space of 400 MB moved among nine nodes in 6.3 s, with a longest save of 1.31 s at a load of 200.

Beside frozen nodes, each look at the cluster waits some seconds for them. The command looks about ten times, and the drill as often again.

Replacing 100 of 300 nodes took 67 s and overloaded the machine. The likely cause was that a node on a draft dialled its co-owners ten times a second, each time with a map to verify.
Fourteen such nodes beside 30 others cost 2.3 cores in all. With pauses that grow tenfold they cost 0.5. The large case was not run again.

## The status page

| where a node gets the whole cluster | verdict |
|---|---|
| its own links | It has about six, so most deaths would not show |
| gossip | It costs every node all the time, for a page that is seldom open. Not built |
| the browser asks each node | The map has no HTTP addresses. Not built |
| **it asks all nodes with its own key, as `cluster status` does, and keeps the answer** | One body of code for both. At 300 nodes on one machine, in a debug build: 1.1 s and 116 kB, against 0.9 s for `cluster status` |

A node's key could read every space already. The page takes no key, so it shows no label of a device.

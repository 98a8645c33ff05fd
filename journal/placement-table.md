# Making the table of groups

**Problem.** With rendezvous hashing every triple of owners occurs, so each node talks to all others. The map's table can confine a node to three groups. It has to be made for zones of any sizes, with three aims: the nodes stay
connected without any one zone, all are in equally many groups, and no pair is in two.

| option | result |
|---|---|
| a cyclic design: group *j*, *i* has nodes *i*, *i + j* and *i + 2j* of three zones | needs three equal zones, and makes a ring whose paths grow with the cluster. Not built |
| a local search that replaces an owner with a random node, or swaps two | left uneven loads at 212 nodes in four zones: the last node with two groups is seldom drawn |
| the same, with the least loaded of eight draws | even loads, but with two zones of which one has two nodes, those two were never joined. The property test found that |
| **both kinds of draw in turn, and a rising price for steps that connect** | all sizes from 3 to 300 without zones and in three or four equal ones, and 3,000 random layouts, pass |

Connectivity is a second phase, since checking it takes a pass over all groups for each zone. It is mostly there already: three equal zones leave a random cubic graph.

One run each, in the test profile on a loaded machine:

| nodes in each zone | time | groups for each node | repeated pairs | the map's bytes, without and with the table |
|---|---|---|---|---|
| 1, 1, 1 | 35 ms | 3 | 6, which is the least | 313; 349 |
| 3, 3, 3 | 0.1 ms | 3 | 0 | 551; 653 |
| 10, 10, 10 | 0.2 ms | 3 | 0 | 1,391; 1,724 |
| 100, 100, 100 | 20 ms | 3 | 0 | 12,678; 16,846 |
| 341, 341, 341 | 190 ms | 3 | 0 | 43,567; 58,535 |
| 20, 10, 10 | 56 ms | 2 to 4 | 0 | 1,791; 2,233 |
| 150, 149, 1 | 140 ms | 2 to 300 | 301 | 12,678; 16,910 |

A zone of one node is in every group, as it owns every space today. The search is not proven to connect every layout, and returns its best if it does not.

**A range may have no group.** Its spaces are then placed by rank, so that an old cluster can move to groups part by part.

**It is not the default.** A change of map is safe for the moves that rendezvous hashing makes, and the simulator plays no others. So a node refuses a map that changes the table.

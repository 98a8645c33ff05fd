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

## Fitting it to other nodes

**Problem.** A new table for each change would move nearly every copy. Adding a node should copy only what that node gains, and the model of a change of map knew only of one new owner at a time.

Three aims pull against each other. To keep all loads equal and move no more than it must, a new node has to take a sliver from every other, and so becomes the peer of all. So one aim has to give, and that is evenness.

| option | verdict |
|---|---|
| a new group gets a sliver of every range, and the new node takes two seats | Even, with six peers. But it moves 5/3 of the node's share, and the slivers change all three owners. Not built |
| only whole groups change an owner | The new node is the home of nothing, or an old one is. Three nodes could never become four equal ones. Not built |
| **halve the widest sets of owners, and hand seats over greedily** | below |

The figures are for three zones, node by node. Each is the fullest node against the mean, and the mean number of co-owners.

| how far a table is cut | 3 to 30 | then to 24 | 30 to 60 | then to 48 | 3 to 300 | then to 240 |
|---|---|---|---|---|---|---|
| to N sets | 1.25; 4.1 | 1.25; 6.2 | 1.33; 4.3 | 1.33; 6.0 | 1.17; 4.2 | 1.80; 6.3 |
| to 3N + 14 | 1.07; 9.0 | 1.03; 11.9 | 1.08; 9.8 | 1.30; 15.0 | 1.09; 10.6 | 1.26; 17.7 |
| to N + 14 | 1.13; 5.7 | 1.14; 7.8 | 1.17; 5.4 | 1.33; 7.7 | 1.21; 4.7 | 1.51; 6.9 |
| **the same, and any set that is half as wide again as the mean** | 1.15; 6.5 | 1.12; 8.0 | 1.17; 5.4 | 1.20; 7.6 | 1.21; 4.6 | 1.29; 6.9 |

I had expected growth to be the hard case. It is shrinking: the table then has more sets than its budget, so a wide one went to one node whole.
The grown map of 300 nodes has 27 kB, against 17 kB for a new one.

Homes are evened out afterwards and apart from that, since two groups with the same three nodes cost nothing. The busiest home stays within 1.3 times the mean.

A fitted table keeps neither of the other two aims of a new one. Two nodes may be in several groups together, and the nodes may not stay connected without a zone. Nodes make up for the latter with [further links](reshaping.md#connectivity).

A replacement in another zone can need two new owners in a space, as it does without a table: in zones a, a, b, b, the group of both a's loses its b to a new zone c.

## Homes

Devices that all dial their group's first owner raised a prototype's capacity for each node at 30 nodes from 68% of that at 3 to 88%. But a thousand tablets must not share one node.

| how a large space spreads | verdict |
|---|---|
| the pool hands devices to co-owners as to relays | They would go home again after a minute or two, and a returning crowd would pass through the home each time |
| the device counts the space's members | Members need not be active, and a few devices can take much |
| the home names an owner by a hash of the device's key | It sends a device back to an owner that is dead, again and again |
| **the home says `Spread` past 64 devices, and the device then keeps its own order, as before** | It costs a device one redirect in the life of its process. After a restart it begins with the owner that made its cursor |

Two tests corrected that. A device that a relay had sent to the home for a comparison was told to spread, and so moved twice. And in a cluster of three, a tablet in five spaces held three connections in place of one, so such a cluster has no homes.

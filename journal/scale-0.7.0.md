# Larkspur with 0.7.0

[slow-returns.md](slow-returns.md) has the story of these runs, and [docs/reference/scale.md](../docs/reference/scale.md) the machines and today's figures.

## Larkspur

These are two runs of `larkspur-json.toml` at e011028, with default options. Each has 11.8M objects, 8,202 real and 31,800 light devices, and 600 s of play. The 31 nodes had 4 cores each.
The fleet had 78 machines of 4 cores, but for two of 8 with the busy space's main writers. Clocks were allowed to differ by 30 ms.

Every 100 s, 1,000 of the busy space's 10,000 tablets return after 60 s away. A return takes 12.1 MB, which is 4.8 s of its 20 Mbit/s link. The table has the median, the p99 and the longest time to step
in seconds, over the real and light tablets that were not also widening. The 25 or so of a crowd that were took 31 to 34 s at the median.

| crowd at | meanwhile | seed 5 | seed 6 |
|---|---|---|---|
| 90 s | an owner is killed | 5.2, 8.7, 10.7 | 5.3, 9.3, 14.2 |
| 190 s | | 5.2, 7.9, 13.4 | 5.4, 9.2, 10.0 |
| 290 s | a new map has just come into force | 5.2, 10.3, 16.7 | 5.4, 18.9, 22.8 |
| 390 s | an owner is wiped | 5.2, 7.5, 20.9 | 5.2, 12.3, 17.9 |
| 490 s | that owner is refilled, or still refilling | 5.2, 7.2, 59.8 | 5.4, 9.1, 13.6 |
| 590 s | writes stop | 5.1, 7.5, 14.6 | 5.3, 10.8, 59.3 |
| all six | | 92% within 6 s | 83% within 6 s |

Most returns of over 6 s began on a [relay](../docs/internals/relays.md) whose machine was full, and were moved off it some seconds later. The longest, of about a minute, have another cause, which [0.8.0 fixes](bugs/refilled-owner-sends-everything-again.md):
a few tablets reached the owner that had been wiped, and were sent 125 MB in place of 12. Some fleet machines were full in most crowds. Leaving their tablets out moves a crowd's p99 by 0.6 s at most.

| measure | seed 5 | seed 6 |
|---|---|---|
| promises broken, over 37M probed trees, 88M sightings and a full reading of every replica | none | none |
| changes saved a second, which is all that were offered | 14,402 | 14,400 |
| saves, with round trips of up to 60 ms: median, p99, longest | 0.06, 0.24, 3.9 s | 0.08, 0.33, 4.8 s |
| the busy space's tablets: content lag; stub lag, at p99 | 0.54; 1.44 s | 0.89; 1.50 s |
| its two devices that select everything: content lag at p99 | 0.33 s | 2.6 s |
| the other spaces' crowds of 6,500 during play: median; worst p99 | 0.27; 1.8 s | 0.29; 2.6 s |
| 814 light widenings by 400,000 trees, over their link's time: median, p99 | 1.01, 1.36 | 1.03, 1.54 |
| 17 real ones: median, most | 1.05, 2.05 | 1.13, 2.01 |
| digests identical after play, which ends in a crowd | 8.0 s | 54 s, about as long as its slowest return |
| all nodes' CPU between crowds; in the busiest second | 33.0; 50 cores | 33.4; 49 cores |
| a node's most memory; most disk | 2.4 GB; 8.3 GB | 2.3 GB; 8.7 GB |
| all nodes send: at the median; at most | 21; 40 Gbit/s | 21; 42 Gbit/s |

Between crowds a relay uses about 1.05 cores and an owner of the busy space 1.2 to 1.5. Most of that is for saving in the 1,999 small spaces.

## Refills

A wiped or added node first gets its digests, and then its content. It serves a space only once it has all of it.

These are the refills in the two runs above, under full load.

| the node | digests current | whole | received |
|---|---|---|---|
| added at 260 s, for about 180 small spaces | 17.4 and 13.4 s | 22 and 20 s | 1.2 GB |
| an owner of the busy space, wiped and started again at 420 s | 14.5 and 13.1 s | 64 and 161 s | 6.4 and 7.0 GB |

The [fault run](scale-before-0.9.0.md#faults) refilled a wiped node with 270 MB. Its digests were current after 1.5 s, and it was whole after 3.1 s.

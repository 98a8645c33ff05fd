# Shared links and a lying box in the simulator

**The problem.** Each simulated connection had a link of its own, so no seed could show one space's bulk in another's way. And a site's box may be stolen, while the simulator
had only faults that an honest program can have.

## Shared links

| option | why not, or why |
|---|---|
| Whole frames take turns on a link | It existed for one machine's downlink. A queue then holds whatever the sockets take, and nothing is ever lost, so a short and a bloated queue look alike |
| Each connection gets a fair share of the rate | That is the behaviour which the product has to bring about. A small write would never wait |
| Packets in a drop-tail queue, with a window that grows until a loss | Chosen, for connections that cross a shared link. The others are as before, frame for frame |

The window follows CUBIC, although the product asks for BBR, since many tablets do not give it that. So the model is harsher than real Linux on a short queue: a small write that loses two packets in a row waits 0.9 s.

Before admission and yielding, 20 of the first 24 seeds of `--crowds` failed, with saves of up to 13 s. With both, 24 of 40 pass. The stories differ between the two counts, since they at first depended on the protocol's own use of randomness.

**A wrong guess.** A moved tablet's old connections went on using the link at its new site. That looked like six tablets which fall back to the owners whenever their box restarts.

## The liar

| option | why not, or why |
|---|---|
| A box of its own, written for lying | It would have to speak all of the protocol before a tablet trusted it far enough for a lie to matter |
| Random changes to an honest box's frames | Nearly all fail the first check that they meet, and leave the others untried. They are four of the lies |
| An honest box, whose frames are rewritten with all that the world knows | Chosen. Each lie is right in all but one respect, so that only one check stands in its way |

No lie got through. That meant little until a bug was planted in each of the tablet's checks, and five of 22 went unnoticed.

| missed | cause |
|---|---|
| a tree named twice in a frame, or in two | The lies came in steps of their own, which left the digest as it was. A tablet that is at the signed digest does not look at such a step. They now ride in true steps. Only a head that is named 65,536 times cancels out |
| the changes before a purge | One forged change and the purge were applied at once, so that nobody could see the first. It takes thousands |
| a wrong signature | The lie spoilt the first change that came, mostly one with hinted parents, which another check passes over |
| a box's word that the tablet is denied | Three checks stand in its way, and removing any one changes nothing. It has no planted bug. Nor has the rule against mixing heads and changes in a step, for which no lie is known |

## What the seeds found

All of it with honest boxes.

| bug | seeds |
|---|---|
| erased and expired records stayed in a box's served log | 10 of the first 40 |
| a history longer than one answer was pulled from a box again and again | 6 of 40 |
| an owner left a challenge unanswered, and the box sent no other | 2 of 40 |
| a tablet that had just been woken asked a box that turned it away 500 times a second | seen in a trace, and now a check |
| a cursor of the members that was stored during a comparison counted as proof | seen in a trace |
| a box with a full or hung disk went on excusing itself | 4 of 200 |
| what a box had brought back after a restore stayed on its refused list, although it had expired | 1 of 200 |

After those fixes 195 of 200 seeds pass. In four, a thrifty tablet is still at a stale box after 45 s: its patience includes its long beat. In the fifth a tablet takes 309 kB from its box
while it counts as waiting, which has not been traced to its cause. [Leaving a box](leaving-a-box.md) has what came of those.

## What is not covered

- The liar never has a node's key, not even that of a removed one.
- A world's spaces are small. Long steps, the spool and the order of returns are played only by scenarios.

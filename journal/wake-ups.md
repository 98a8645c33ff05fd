# What a saved change costs at a steady rate

**Problem.** At saturation a change takes 12 µs of each owner. At 5,000 a second it took 86 to 100, against a target of 55. Larkspur's small spaces were worse: 0.7 cores
of each of 30 nodes, for 290 offers a second.

`cargo run --release -p instep-server --example steady -- busy` and `-- small` play those two loads, and the second costs what it does on separate machines.
Figures are from a quiet 32-core virtual machine, in µs of each owner for a change.

## The roofline

The work is about 12 µs, and a lone signature adds 20 for each owner. The rest is waking up. With small spaces a node woke 8,000 to 9,000 times a second, or 30 times for each
offer, and a third of the profile was the scheduler switching and interrupting. In a virtual machine a wake-up, with the cold cache that follows it, takes about 70 µs.
A change needs up to 14 messages between its owners, and among 29 peers few share a packet. Each woke three threads: the link's to read it, the saving thread, and the link's again to answer.

So the cost is the number of wake-ups, and nothing that a thread does once it is awake.

## Each change by itself

One run of 4 s each, with switches in one build. The two runs without any show the noise.

| change | busy | its wake-ups a second | small | its wake-ups a second | |
|---|---|---|---|---|---|
| none | 70; 65 | 5,190; 5,150 | 711; 714 | 7,690; 9,020 | |
| the saving thread writes short frames itself | 65 | 4,440 | 638 | 6,550 | kept |
| and the thread that has read a frame takes the turn | 66 | 3,800 | 647 | 5,740 | kept |
| and so does one that has ended a job | 63 | 3,810 | 638 | 6,100 | kept |
| the third owner's records wait 100 ms, alone | 67 | 5,100 | 676 | 7,420 | dropped |
| all four | 60 | 3,610 | 557 | 6,200 | |
| and timers that may fire 2 ms early | 71 | 3,760 | 583 | 5,070 | replaced by ticks |
| those five, and one thread for 29 peers | 70 | 3,770 | 532 | 5,080 | kept |
| those five, and rounds 8 ms apart in every stream | 53 | 3,010 | 535 | 5,430 | kept, up to 32 changes a round |

**The wrong guess** was that taking turns in place would be the large gain. It spared a third of the wake-ups and a tenth of the time: those that it spared were the cheap ones,
of a thread whose core was still warm. Its sure gain is a save that is about 0.3 ms quicker.

The longer wait for the third owner's records was dropped because an owner that is cut off from the writer's node has to have a change within 30 ms.

## Ticks

After all that, most frames still woke their receiver by themselves, since every node began its rounds and shipped its lazy loads at times of its own.

| way to have frames arrive together | |
|---|---|
| the receiver sleeps for a fixed time between turns | not built: a save has five hops, and each would wait |
| a node joins a peer's round if its own is nearly due | how it was. It holds three nodes together, but among thirty some node is always starting afresh |
| learn the phase from the peers' heartbeats | not built: more state, and no better than the clocks that servers have |
| **do all that can wait at multiples of 8 ms by the time of day** | no message or rule changes. Waits are rounded down, so none gets longer |

Nothing but cost depends on the clocks. If they differ by milliseconds, a node still sends all its frames at one wake-up, and gets each peer's at another.

## All of it

Three runs each, in turn, against fe5c3c8. This benchmark's load costs the old code less than the 86 to 100 µs that the problem was stated in.

| | before | after |
|---|---|---|
| busy: µs of each owner | 70, 66, 61 | 62, 55, 51 |
| its saves in ms: median; p99 | 4.6 to 5.0; 10.5 to 11.2 | 6.2 to 7.1; 10.9 to 11.7 |
| small: µs of each owner | 715, 728, 738 | 486, 477, 474 |
| its wake-ups a second on each node | 7,800 to 8,700 | 4,000 to 4,200 |
| its saves in ms: median; p99 | 7.1 to 9.7; 13.9 to 21.0 | 7.5 to 8.6; 13.5 to 14.1 |
| changes a second at saturation (`capacity 100 200000 800000`) | 229,000 to 249,000 | 224,000 to 251,000 |

The target is met at the median, with nothing to spare. **A busy space's median save is 1.6 ms slower,** since more of its rounds are 8 ms apart. Its slowest saves had that gap already.
Nodes that share a crowded machine and a disk suffer from ticking together: at a load average of 55, fourteen of them took two to three times as long to save.

## What is left

- Four of a change's messages only let the two other owners learn that the first has it durably. A `Ship` could say so itself, but that changes what the frontier rests on.
- An fsync takes three or four wake-ups, partly since the log's file grows with each.
- A verdict passes through the serving thread and the socket's, and a lone signature is checked by itself.

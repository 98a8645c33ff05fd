# One estimator for each link

## The problem

Dials, stalls and hedging each had constants of their own, and light devices had copies of them. A box is 4 ms away and must not set the times for owners. Three faults came of what no part measured:

| fault | cause | change |
|---|---|---|
| With owners 300 ms apart, 63% of saves took a third round trip for a minute | A verdict taught the device nothing once it had left that owner, so it went on leaving too early | The first owner's late verdict counts |
| Two tablets in one region saved in 104 and 368 ms | The owner was drawn at random | If saves take 50 ms longer than the link, the other owners are dialled once, and offers go to the nearest. A cluster in one region costs no further dial |
| A `sync` waited 5 s beside a node that was cut off from its peers | The wait for a barrier was judged by its pace, like answers | It is raced after 0.5 s, as the start of a stream is. A sounding passes a barrier too, so no new message was needed |

Each has a scenario in the simulator's `stalls.rs`. With real processes and packets, in single runs on a busy machine:

| | before | now |
|---|---|---|
| saves that take a third round trip, with owners 300 ms apart | 63% | none of 141, and a far node's tablet saves as quickly as the others |
| the longest `sync`, if a node hears nothing | 4.6 s | 0.6 s |
| if it has 1 Mbit/s to the other nodes | 5.2 s | 0.6 s |
| if its long packets to them vanish | 1.4 s | 1.7 and 0.6 s |
| if no node can dial it | 5.3 s | 0.6 and **4.7 s** |
| if it loses 15; 30% of its packets | 1.7; 5.6 s | **2.5; 5.0 s** |

The bold ones miss the target of 1.5 s, and their causes were not found. The second row was still 4.5 s until links of 0.5 to 2 Mbit/s raced a barrier too, since a tablet that gets little measures too low a rate.
The last row, and the first of two figures, are from before that change.

## Named durations

The device's links and uploads, with `wire`'s flow, race and failover, had 50. Ten have gone into one table, `Estimator::patience`, in which each time-out is a multiple of 50 ms plus what the link takes.
That table and the choice of an owner have three of their own, and [yielding](yielding-to-delay.md) has ten. So there are 53, and that is a miss. The rest are memories and sizes, such as how long an unused connection stays.
No time-out has grown. The wait for an echo after a change of network is 10 ms shorter.

## What failed

One rule for what is usual, for small saves and payloads alike: a wait may grow only by what a second owner has also needed. It never forgot, so a device stayed with the one slow owner after a time in which all were slow.
And it learnt nothing where the first owner answered just after it was left. The limit of 30 s is back.

## An open regression

The case `returning/thrifty_fetch_of_a_photo_waits_for_the_whole_catch_up` now fails by chance: in 6 of 11 runs the fetch had not ended after 20 s, where it otherwise takes 2 to 8 s. Neither racing a barrier on a modest link nor
letting short pulls pass is the cause, since it also failed with each of them taken out, in 3 and 1 of 7 runs. [The cause](bugs/fetch-waits-for-overdue-heads.md) was older, and on the node.

# The order of returns at a box

## The problem

In `shift-change.toml` 150 tablets come back within a minute, and each needs 49 MB over one of ten radios. Tablets that share a radio fairly all finish late. Serving each radio's tablets in order of arrival is better,
but the box does not know who shares a radio.

## A fluid model

It has those figures, radios of 96 Mbit/s less 2.2 for each tablet in step, and a debt that grows while a tablet waits. A tablet's first type, a fifth of its bytes, always flows. Each row is the mean of eight seeds, in seconds.

| policy | time to step: median | p99 | the last is done at | first type: p99 |
|---|---|---|---|---|
| all share fairly | 49 | 72.5 | 113 | 12.9 |
| one at a time on each radio, which needs to know the radios | 28 | 59.4 | 115 | 5.4 |
| one line for all, with 10 places | 65 | 160 | 220 | 6.8 |
| with 20 | 46 | 94 | 152 | 9.4 |
| with 40 | 42 | 72.2 | 127 | 11.9 |
| twice as many places as the total rate has single rates | 49 | 72.5 | 113 | 12.9 |
| one that wakes rests again if an earlier one has slowed to its rate | 40 | 77 | 113 | 12.1 |
| **of those under 30% of the usual rate, the later half rests for about 2 s** | 45 | **64.0** | 117 | **5.9** |
| the same under 45% | 49 | 70.6 | 129 | 6.0 |
| under 45%, and only the latest quarter rests | 42 | 64.6 | 121 | 8.2 |

With tablets that can take only 40 Mbit/s, fair sharing gives 74 s at p99, resting 71 s, and one at a time on each radio 135 s.

**The wrong guess** was that admitting one more return while that raises the total rate would come near the order of arrival. With one line the earliest tablets bunch up on the slowest radios, since the others' have left.
The places are then all taken while most radios stand idle. No number of places beats fair sharing, and a rule that finds the number by the total rate ends at fair sharing.

Resting needs no number of places. Each tablet senses its own link, as Wi-Fi itself does, and what it is sent while it tries is not wasted.

The product takes 35%, between the two that were modelled.

## In the simulator

45 tablets return a second apart to three radios of 4 Mbit/s, each 52,500 changes behind, while 140 changes a second go on. They run the product's code over simulated packets. Times are in seconds.

| seed | fair sharing: median | longest | resting: median | longest |
|---|---|---|---|---|
| 1 | 32.8 | 64.6 | 32.6 | 42.5 |
| 2 | 27.0 | 50.1 | 30.0 | 57.6 |
| 3 | 29.5 | 58.4 | 27.7 | 38.2 |
| 4 | 25.8 | 54.5 | 28.1 | 42.4 |

So the longest falls from 57 to 45 s on average, and one seed of four is worse. The full workload has been played only with resting, and had a p99 of 58.7 s.

## An old goal

In that run work orders were current after 2.7 s at the median, but 46 s at p99. The slow ones had come within 5 s of the box's restart. Their barriers would have timed out before it had a fresh cut, which leaves them the old one as their goal,
and then no type is current before the second round. A scenario in the simulator shows just that. Such a goal now moves as soon as the box has caught up. Waiting longer for the barrier would have delayed a van whose uplink is down.

## Rank

A restart of the box forgets who came first. So returns are ranked by when they would end at 100,000 changes a second. Those that had got furthest are then first again, and a short return does not wait behind a join.

## A second model, with the restart

A finer model has steps that a restart throws away, the bytes that a try leaves in the sockets, noisy rates, and second rounds. It is the mean of 12 seeds. It is slower than the real run by about 7 s, so only differences count.

| policy | time to step: median | p99 | the last | first type: p99 |
|---|---|---|---|---|
| all share fairly | 42.5 | 66.1 | 107.1 | 19.5 |
| resting, as above | 41.8 | 66.3 | 109.2 | 13.4 |
| and returns keep their arrival through the restart | 43.4 | 62.2 | 109.7 | 13.4 |
| and rank by what is left now | 42.9 | 61.5 | 109.2 | 13.2 |
| and those on their first type count among the half that flows | 45.0 | 62.9 | 109.6 | 12.3 |
| and none rests after 35 s | 43.7 | 62.6 | 108.4 | 12.9 |
| and later ones rest longer | 41.2 | 63.6 | 111.1 | 11.3 |
| **and each end wakes the two earliest** | 40.2 | **61.6** | 110.7 | **11.5** |
| two at a time on each radio, if the box knew the radios | 29.1 | 54.9 | 108.2 | 13.1 |

**The wrong guess** was that a restart keeps the order. All waiters lacked about as much, and the earliest had been away since the earliest time, so their order was turned round. A return that has been cut short has its first type as at its arrival,
and the marks now have times, so the box can tell when that was.

**Order has little left to give.** The last tablet comes 59 s after the first, and the radios need 108 s for all bytes, so no order gets p99 much under 50 s. Finding a return's neighbours by their equal rates gave 59.6 to 61.3 s, and giving way sooner the later one came 59.7 to 63.1.
Without the restart, the second row would be 18 s lower.

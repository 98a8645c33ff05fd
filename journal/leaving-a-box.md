# When a tablet leaves a box

## The problem

A box can fake any sign of work, and an honest one makes a crowd wait for most of a minute. The first rule gave it 150 s, and a second more for each 250 kB that it *sent*, up to 20 minutes. So a thief could hold a tablet
for 22 minutes with garbage, and the promise that digests agree within 60 s had to be given an exception.

Three more holes showed while this was mended.

- Any beat with a newer answer counted as being in step, however old. A box that passed everything on 8 s late kept its tablets out of step for ever.
- A failure gave the box its whole allowance again.
- All patience grew by two beats. That is a minute for a thrifty tablet, and it failed 4 of 200 seeds with honest boxes that were cut off.

## Options

Only the last was built.

| option | what stands against it |
|---|---|
| A flat 45 s | A join, a widening or a crowd twice as large would all go to the uplink, although the box was doing its best |
| Count the bytes that are sent, up to what the signed cut allows | A cut gives the number of trees, and the length of a log. For a return those are 3 and 10 times what it lacks |
| Wait at the owner's gate and at the box at once, and take whichever comes | The gate always has three places. So three tablets that were seconds from their turn on a radio would move to a third of the uplink, and be the slowest by far |
| Take both streams at once | It needs two inboxes that apply to one index, and an honest crowd would fill the uplink |
| **45 s that run down, and that only proven bytes fill up again** | chosen |

A second costs 500 kB that the tablet lacked and has proven: a step as it was written out anew, content that has gone into the store, or chunks with the right hash. The allowance never holds more than 45 s, so a box cannot send most of a return quickly and then sit on the rest.
The clock stands still while the tablet applies what it has proven.

At a fixed price a box could feed a tablet a busy space's true changes, always a little late, and never run out. Letting each type earn once in a round would stop that, but needs a set of types and a rule for when a round counts.
Instead the price rises by 500 kB with each minute of the wait. A box that delivers 1 MB a second keeps a tablet for under four minutes, and one that fills a radio for over 20.

A tablet asks a box for a beat of at most 5 s, since that link is not metered.

## What it costs

**A tablet whose single step takes over 45 s leaves an honest box,** and loses what it had of that step. That takes a crowd of over 60 s of its radio with one large type, or a link of under 7 Mbit/s after a night away. It goes to the owners' gate, and comes back from there if it has to wait.
For the same reason no return rests at a box after 35 s.

A box that needs over 45 s to catch up after a long outage loses its tablets to the gate meanwhile, where three at a time share the uplink with it.

## What the new tests found

All with honest boxes.

- **A box whose disk hung while its replica read excused itself for 150 s.** No fsync was pending, so nothing counted as stalled. It now says that it is catching up only if one of its stores has moved since the last answer. A `sync` there takes 12 s.
- **A tablet asked a box that was behind for 80 rounds a second.** Each ended at once, short of the answer, and the box asked its owner for a barrier 50 times a second. It now asks once for each answer.

At full size two more showed: [a rest could outlast a tablet's patience](bugs/tablets-leave-a-box-that-makes-them-rest.md), and [the end of a long round ended the allowance](bugs/a-long-round-ends-a-box-s-allowance.md).

## Coming back

A tablet that had left did not come back while an owner was sending it anything, so that a liar could not interrupt it. But a crew that widens by a type which the box lacks leaves after 12 s, and each then fetched its own copy beside a box that had it by then.
Now one whose heads are in step, and whose link yields, tries the box again after each pause. With six tablets in the simulator, the uplink carried 2.7 copies in 60 s, where it had carried 6.3 in 130 s.

## A join's first bytes

A new tablet learns of the box from the members, by when the owner has used its first credit of 64 KiB, or more.

| option | |
|---|---|
| A smaller first credit, and no renewal while a box is dialled | Credit is for a connection, and is given before any space is known. Every join elsewhere would wait too |
| The owner holds a join that comes from the address of a box that it serves | Built first. Tablets choose their owners by their keys, so two in three met one that had never seen the box |
| **The same, and a box stays connected to all three owners** | It costs two idle connections. A tablet behind the same proxy as a box, and not at its site, loses 0.7 s once |

## A tablet with no box in reach

Bytes both ways, as a proxy counted them, with real processes on loopback and records of two short fields. The tablet selects a ninth of them. In the last rows the members list a box that does not answer.

| release | a join of 18,000 | a return for 9,000 | 30 s in step |
|---|---|---|---|
| 0.10.0 | 996,584; 995,522 | 592,557; 499,780 | 908,529; 909,361 |
| 0.11.0 | 995,703 | 499,880 | 909,125 |
| 0.11.0, with a box listed | 1,007,434; 995,989; 997,639 | 500,072; 592,783; 592,741 | 909,966; 911,785; 911,912 |

That is at most 0.4% more, but for one join with 1.1%. Returns take one of two sizes in both releases, which has not been traced. The dials of the box's address are not in these figures.

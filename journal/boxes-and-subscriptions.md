# Fifty boxes, and nine thousand subscriptions

**The problem.** Two runs [at full size](full-size.md#larkspur-in-depots) filled a node's one serving thread. In one, three owners fed 50 boxes of a space with 5,000 changes a second. In the other, a node had 9,000 subscriptions in hundreds of spaces, and a crowd returned.

## Boxes

**The roofline.** A box takes about 900 changes a second with their content once it has widened, and the heads of the others. Reading and encoding a change takes about 10 µs, so one box's stream costs about 2% of a core with its heads and frames.
All boxes of a space want the same bytes. What has to be done for each is about 100 frames a second and up to ten signed answers, or about 0.1% of a core. So 25 boxes should take under a tenth of the thread. Without sharing they take half of it, and all of it on a core of half the speed.
These are estimates from the shares in a profile, and not timings.

**The cause.** Runs are shared only between the same two cuts. A box sends `Sync` whenever one of its tablets subscribes or waits, and that round took a cut of its own. The next round then began at that cut, and was the box's own too.
So sharing ended just when a crowd came. Tablets of a box that is late wait longer, which keeps it so.

`crates/feed/tests/boxes.rs` plays 50 boxes in simulated time, and counts how often each change is encoded.

| change | no box syncs | each syncs ten times a second |
|---|---|---|
| none | 2.0 | 49.1 |
| in a busy space, a `sync` waits for the next flush | 2.0 | 2.9 |
| rounds begin at the first flush in each 120 ms of the node's clock, and not 100 ms after the box's last | 1.0 | 48.2 |
| both of those | 1.0 | 1.9 |
| **the first, and a space names the flushes at which its boxes begin** | 1.0 | 2.8 |

The clock's spans lost, since two rounds could then be 60 ms apart, and a test holds a box's uplink to 100.

The price is up to 60 ms for a `sync` through a box, in a space with over about 270 changes a second. A round that is under way also keeps its goal now, which that test does not show, since its links take no time.

The flush's cut may have been taken just before the barrier passed. So the barrier takes one too. Without that, the test has a `sync` end with a change missing.

| option | why not |
|---|---|
| A cache of changes that have been read, as relays have | It spares the reading, which is under half |
| Encoding in jobs | The same work on the same four cores |
| Relays serve boxes | They would have to pass on signed cuts and challenges, as a box does. That is a new protocol between nodes, for work that can be done once |

## Subscriptions

Three nodes with 10,000 subscriptions each, in 500 spaces, kept their serving threads a third busy. These are shares of that time.

| work | in step | in a crowd |
|---|---|---|
| rings publish | 30% | 28% |
| turns of single connections | 13% | 26% and more |
| looking for a change of state to log, four times a second | 11% | 10% |
| taking cuts | 5% | 5% |

The third row counted all subscriptions for figures that it never read. That gives the price of one walk through 10,000 sessions: about 7 ms, nearly all of it cache misses.
With more than three nodes, **each pool of relays made that walk up to eleven times a second,** to find its own devices. A node of that workload has about ten pools, and one that is hot hands on devices in all of them. That is up to three quarters of the thread, just when it has none to spare.
That was computed from the code, since a run with four nodes never finished loading on the crowded machine. [Profiles on many machines](full-size.md#a-tenth-of-three-times-larkspur) then had 61% with the walks and 8% without.

| change | by itself |
|---|---|
| sessions are indexed by space | a pool's work grows with its own devices. Of up to 117 walks a second, with the next row, two are left |
| the log of the state leaves out the feed's figures | about 8% of the thread's time, by the profile above |
| a flush begins with the rings that the last one left out | with time for 32 of 200 rings at each flush, 136 spaces got nothing in ten flushes. Now none is left out |
| while connections wait for a visit, 4 rings publish for each of their turns, and not 32 | on such a node, 200 of 200 returning devices are served after six flushes, against 26 |

`crates/feed/tests/many_spaces.rs` counts the last two. Starved rings matter twice, since their devices take the silence for a failure and subscribe again.

A list of spaces made the same walk for its sites, which was 13 to 22% of the thread while the runner asked for those. It now looks only at spaces that have sites. That came after the runs, and has not been timed.

**Neither workload passes yet.** [The runs](full-size.md#with-shared-rounds-and-sessions-by-space) show what fills the thread next.

**Not done.** Short runs are still read and encoded within a visit, which is a third of the thread's time in a crowd. They are too short for a job each. One thread still serves all subscriptions.

# Speed decides where a tablet goes

## The problem

The slowest returns of a crowd were those on a slow or cut-off node, in [Larkspur](slow-returns.md) and in [the baseline](coming-back-in-0.8.0.md). There were three causes.

| cause | why nothing noticed |
|---|---|
| A relay on 0.3 of a core took as many returns as any other | A node is hot from 60% busy. That says how full it is, and not how much a crowd will add |
| A device stayed with a node that filled a quarter of its link | It left only below an eighth, and its test of the link, 12 kB, showed no more than that the link was not thin |
| A relay that was cut off held returns for 3 s, and an owner for 1 s | Each began to count when the device came, or waited until it gave up all its devices |

## What was built

**A node measures how often it lacks a processor,** as the share of its timers that are over 1 ms late. That needs nothing from the system, and sees a quota, a busy host and a stopped process alike.
The timers are irregular, since the reports' 200 ms are a multiple of a quota's period. A starved node passes arrivals on, and keeps those that are in step: [shedding sooner](relay-pool.md#shedding-sooner-which-did-not-help) had gained nothing.

**A device races a slow node.** The other options were turned down on paper.

| option | what stands against it |
|---|---|
| Move whenever the pace is low | A link that has become slower, or a cluster that is busy everywhere, has a whole crowd going round |
| Subscribe at both, and keep the quicker | The second node prepares a catch-up that may be thrown away, just when nodes are short of time. A device has one set of cursors |
| The node says whether it is the limit | It does not see its own network, or threads that never run |
| **A burst from the second node beside the stream** | chosen. If both together bring 1.4 times the pace, the link had room. A busy node gives none |

**A node that is cut off says so at once.** A relay knows it after three missing rosters of each owner, and an owner from the barriers that its heartbeats pass.

## What it gains

In the simulator, each by itself:

| story | without | with |
|---|---|---|
| a node falls to a quarter of the link with 2 s of a return to go; the time lost | 6.3 s | under 2 s |
| a return to a relay or an owner that was cut off 1.5 s before; the time beyond that for a dead one | 0.54 s, by the race alone | 0.26 s |

On 26 cores, alternately with 05f3fbe2, on seeds 41 to 43. The candidate also has other work of 0.9.0, so these are not the gains of steering alone.
The second row is `cut-off-zone` with only its second crowd, after 20 s away.

| p99, and the median | 0.8.0 | now |
|---|---|---|
| `slow-relays`, whose link needs 3.6 s | 4.37, 4.60, 4.73 s; 3.7 | 4.16, 3.97 s; 3.7. Disturbed: 8.68 s; 5.5 |
| a zone is cut off; the link needs 1.5 s | 3.71, 4.07, 3.85 s; 1.7 | 2.53, 2.58 s; 1.7 and 1.9. Disturbed: 6.78 s; 3.7 |

In the third run of the candidate the host took 823 s from the machine's processors, against under 2 s in the other five.

## Wrong guesses

- **That the measured rate could stand for what the link has shown.** It is made to fill a window, and errs high: 3.95 MB/s on a link of 2.5. I then took the lower of two spans of 20 ms in a row, and the runs above have that.
  In them real devices received 0.3 MB more than light ones, which are told their rate. On a loaded machine real ones took a link of 2.5 MB/s for 11 to 17, so any could race a sound node.
  The race now goes by its own paces over a second, for both kinds. The price is that a device which has never had such a second leaves only a node that trickles or starts late. The runs were not repeated.
- **That two slow spans rule out the link.** One that stalls for 400 ms in 800 has them, and then wins the race between two stalls. A late echo now voids the measurement.
- **That the simulator could show calm on a slow link.** Each of its connections had the whole link, so every race was won. The story now has them share it. Other stories and the seeds still do not.
- **That a node without a pool knows when it is busy.** In the simulator nobody tells it, and saturated nodes gave 155 bursts in 251 races. It now also goes by whether widening has made it late.

## A device stayed with a slow node while the others' machines were busy

Three real nodes shared an overloaded machine, and a tablet on 8 Mbit/s returned to 2 MB, which takes 2.2 s. With its node held to 1 Mbit/s it stayed in 5 returns of 6, for 11 to 18 s,
and at 2 Mbit/s in 3 of 4. At 200 kbit/s its `sync` timed out after 35 s. All answers were right, and a paused node was left at once.

The first guess was that a chance packet loses the race, and that the sounding then makes the device forget what its link has shown. The code allows that, but no traced race went so.
The device raced on time, and in every lost race **no sounding came**. The idle nodes took themselves for 72 to 99% busy, since that figure includes the whole machine's processors.
In the two returns in which one reported under 60%, the tablet moved, and took 3.6 and 6.1 s.

So a node refused without knowing how slow the other was. But the size of the sounding tells it: that is what the other node sends in the device's patience.
A node for which no devices queue now gives those of up to 75 kB, or 2.4 Mbit/s, however busy its machine is. It gives five a second, so that no crowd goes round nodes that are all full.
In the simulator, a node that falls to 0.8 Mbit/s among busy ones had cost a return 52 s, and now costs under 4. The real returns above have not been repeated.

# Yielding to delay

## The problem

A device kept 0.75 s of its link on the way up, and gave 0.5 to 0.9 s of credit. That suits a link of its own. In thin-depot 32 such windows kept the uplink's queue at its full 2 s.
Credit and acknowledgements waited there too, so the way down was half idle, and the crowd took 145 s where a fluid model takes 38.

## How it was measured

`crates/wire/src/link/tests.rs` plays the real `Path` of each device over one queue each way, in virtual time. TCP never leaves its slow start there and nothing is dropped, so it is harsher than BBR.
A cell has the share of the link that payloads got, and the queue's 99th percentile in ms. Unless a row says otherwise, the link has 5 Mbit/s and 40 ms, and 150 devices come within a minute with 2.2 MB each.

## Designs

| design | 150 devices | alone, with a jitter of 150 ms | why it lost |
|---|---|---|---|
| no yielding | 0.98; 88,000 | 0.99 | |
| LEDBAT with rests: a target of 100 ms over the least delay, and cuts that empty the queue (6888eedd, switched off) | 0.95; 4,300 | 0.72 | Each late comer takes the queue for the path and adds its own target. Devices with a true base cut first, and the others take their share, so the queue never empties |
| that, and a base that falls causes a cut | 0.94; 3,200 | 0.73 | The same, more slowly |
| targets on a ladder that all share: 200, 300, 450 ms | 0.97; 10,000 | 0.65 | A long link needs a relative rule until it has climbed, and the crowd climbs by that rule too |
| one absolute target, and no yielding once that has failed for 4 s | 0.98; 40,000 | 0.10 | One device that gives up makes all the others give up |
| **the first, with a probation, deeper cuts by those that doubt their base, and an allowance for jitter** | **0.96; 360** | 0.63 | chosen |
| a box hands out one turn, or two, with the old windows | 0.99; 720, or 1.00; 1,030 | 0.99 | One window alone is too long a queue, and depots without a box get nothing |
| a box hands out two turns, and their holders yield | 0.98; 140 | | **Better still,** and 240 ms if all come in one second. Not built: it needs a box, a protocol and a fallback, and the target is met without. It is the next step if crowds come at once |

The middle three and the turns were a few lines each in a copy of the model, and were not committed.

What each part gains, by leaving it out:

| left out | 150 devices | 32 devices in 10 s | 200 catch-ups on 20 Mbit/s | alone, with a jitter of 150 ms |
|---|---|---|---|---|
| nothing | 360 | 220 | 760 | 0.63 |
| rests | 1,500 | 590 | 3,700 | 0.72 |
| the small start and its probation | 6,600 | 2,000 | 19,000 | 0.84 |
| deeper cuts and later waking for those that doubt their base | 13,500 | 810 | 4,200 | 0.63 |
| the allowance for jitter | 350 | 220 | 760 | 0.05 |

## With real packets

thin-depot, one run each. Others kept the machine's cores full during most of them, so they are no benchmarks.

| | time to step: median; longest | the last, from the first return | bystanders' saves, p99 | photos | the way down was busy |
|---|---|---|---|---|---|
| before | 117; 145 s | 149 s | 3.3 s | 118 s | 52% |
| yielding | 20; 53 s | 54 s | 0.54 s | 129 s | 83% |
| and only long rounds are bulk, a queue down has to stand for 0.4 s, and only doubters cut deep | 25; 39 s | 44 s | 0.54 s | 126 s | 85% |
| 120 ms and 0.5 s down, a longer memory of jitter (62c399b5), and small writes that do not yield | 23; 44 s | 49 s | 2.1 s, with 1.6 s in the office | 124 s | 87% |
| **as released** (e0d3eddc) | 18; 41 s | 44 s | 0.59 s | 127 s | 87% |
| the target | 34 s | 45 s | 0.5 s | 135 s | |

**The longest return and the saves miss their targets.** The way down idles for an eighth of the time, after the cuts. Tablets in step take 58% of it, so that is a third of what the last returns could have.
The saves meet the burst of a beat on top of the queue up. Tablets that have just got in step also lag by up to 15 s, while their second round yields.

The longer targets and the memory gained nothing there, and the queue up rose from 563 to 767 ms, so both were taken back. The memory had given a radio that stalls 0.94 in place of 0.87.

Each beat sends all 40 tablets their heads at once, which is a quarter of a second of that link. The second row took that for a standing queue. It also shrank the frames of tablets in step, which a ring then could not serve.

## What it costs a link of one's own

| 5 Mbit/s | up, before; now | down, before; now |
|---|---|---|
| steady | 0.99; 0.96 | 1.00; 0.96 |
| a jitter of 50 ms each way | 0.99; 0.93 | 0.99; 0.95 |
| a jitter of 150 ms | 0.99; 0.63 | 0.99; 0.76 |
| a stall of up to 300 ms each second | 0.99; 0.87 | 0.99; 0.93 |
| a foreign queue of 300 ms, up; of 2 s, down | 0.99; 0.63 | 0.60; 0.45 |

At 20 Mbit/s the way down is unchanged, since a device that gets so much keeps its whole credit. The foreign flow is only a delay in the model, so the row shows how long a device yields in vain.

## Wrong guesses

- **That a slow measured rate shows a thin link.** A crowd's queue makes the link look just as thin, and exempting such devices gave queues of 16 s. Two frames that leave together tell the two apart.
- **That frames are as short as they are asked to be.** A record of 5 KB is one frame, which at 100 kbit/s looked like a standing queue, and halved the rate.
- **That all offers can share the limit.** In shift-change at full size, tablets that write 14 KB a second got one frame for each round trip, and their saves took 102 s at p99. Only a backlog yields now.
- **That rests can be bounded.** A device with a true base can rest for 40 s while new comers keep the queue long. But ending rests after 5, 15 or 25 s raised the queue of 150 devices from 340 ms to 1,670, 770 and 750.
- **That a race can judge a stream that yields.** The sounding takes the room that the stream has left, and wins. It now has to be three times as good.

## Not done

A queue of 30 ms drops packets before its delay shows, so nothing yields there, and a save that loses packets takes seconds. That needs the sockets' counts of lost packets.

Nodes went on sending to a tablet that had left, until its credit was used or 15 s had passed. They now pause after 4 s of silence; the gain at a site has not been measured. A credit of 2 s of the news would end most of that. But each tablet in step would then renew it twice a second, and a burst of writes would take a further round trip.

## Short pulls are not bulk

Every answer to a pull counted as bulk. So a device that was in step, and pulled a pinned object's few bytes, could be sent to rest when its round trip grew from 1 to 300 ms. It rested until the longer delay counted as the path's, and one `sync` took 8 s in place of 1.3.
The scenario `a_sync_in_its_last_step_ends_although_its_relay_changes_owner` showed it. Answers under 4 KiB no longer count. A real catch-up can still rest for up to 12 s after such a step.

# Turns to upload

## The problem

In shift-change, saves at the site took 90 s at p99 while 150 tablets uploaded photos through 5 Mbit/s. The target is 0.5 s.

## The roofline

The photos are 324 MB, or 537 s of the link with their packets' headers. A small save is about 560 bytes on the way up: 230 of payload, 180 of ids and signature, 45 of the offer, 80 of TLS and TCP, and a share of an acknowledgement. That is by reading.
At 500 a second those take 45% of the link, for 175 s. So the photos need 615 s, and a save 45 ms plus the queue that keeps the link full.

Leaving out the space and the author would spare an eighth of a save, which is 10 s of the 615. That was not built.

## What queued where

The same load on the way up was played with real packets in three minutes: 200 tablets of which 15 write, 20,000 objects of the three selected types, and two photos each. The uplink's queue stood at its full 500 ms, and dropped 5.5% of the packets.
The model in `crates/wire/src/link/tests.rs` showed the same once it had small writes, and there the cause could be seen:

- **Each late comer sent before it knew the path.** It took the queue for the path, and added two frames. Small writes leave room for only four frames in a round trip, so no cut emptied the queue again, and it climbed by 40 ms a second.
- **Behind others' frames, the link looked thin.** A device on a thin link allows two frames of queue, and never rests.

Real packets add a trap, which is inferred. A full queue has a steady delay, and its losses look like a radio's jitter, which raises the target. So nobody in it sees a reason to yield.

## Design 1: better yielding

The model has 150 devices that come within a minute, beside small writes on 45% of the link. A cell has the share of the rest that payloads got, and the queue's p99 in ms. Each row adds to the one before.

| | they come in a minute | in one second |
|---|---|---|
| before | 0.96; 12,200 | 0.95; 10,400 |
| longer rests, a stricter end of a rest, or deeper cuts, in five mixes (not kept) | 0.96; 7,900 to 12,200 | 0.95; 10,400 |
| listen before the first frame | 0.95; 900 to 2,100 | 2,100 to 13,500 |
| time a frame by two that left together, once the link is known to be shared | 0.96; 330 | 0.96; 2,100 to 12,000 |
| a falling delay ends no rest, and after a long wait only two empty probes in a row do | **0.95; 300** | **0.91; 2,400** |
| that, without the deep cuts of those that doubt their base | 0.95; 500 to 2,500 | 0.94; 6,500 |

With real packets it still fell into the trap: see below. The runner was 2.6 s late once in that run, but saves took 1.5 s before that too.

## Design 2: turns from the box

| real packets, one run each, on a busy machine | saves at the site: median; p99; longest | the longest queue | dropped | all photos |
|---|---|---|---|---|
| before | 0.53; 13.2; 17.7 s | 500 ms | 5.5% | 148 s |
| better yielding | 0.31; 3.6; 4.3 s | 500 ms | 4.5% | 153 s |
| **and turns** | **0.14; 0.25; 0.86 s** | 184 ms | none | 156 s |

The saves are those until 90% of the crowd were in step. With turns, no later one took over 0.35 s, and the link stayed 92 to 100% full.

**Turns win where there is a box. Yielding stays,** since it limits each holder's window, and is all that a site has without a box.

| option | why not |
|---|---|
| Owners hand out the turns, by site | It would outlast the box. But each node would have its own line, so a depot with 30 spaces would have dozens of holders. And a site that never had a box has no name. Not built |
| A tablet offers a photo only in its turn | A turn could then not end within a payload, which can have a gigabyte. Holding back its pieces uses the rests that nodes already put up with |
| More places while holders meet no queue | In a full queue nobody meets one. Places follow the bytes that were carried, which cannot run away |
| Only a longest wait, against a false box | It could hold an upload to 2 s in every 2 minutes. A tablet now looks whether the link is idle |

## Wrong guesses

- **That waking too early was the fault.** The rules for rests changed nothing until new comers listened.
- **That a device in a crowd can ignore how long its frames take.** Four devices on 0.5 Mbit/s then used 0.6 of it.
- **That two empty probes should always be needed.** A crowd of 24 then lost 8% of the link, and one device on a poor radio nearly all.
- **That a first turn should last until it has carried a photo.** It made the line of new comers slower. One photo beside 19 uploaders took 3 to 20 s, against 2.2 to 4.3 s without.

## Sites with no box

These are single runs with real packets, on a machine whose cores were full, so they are no benchmarks.

| | before | now | target |
|---|---|---|---|
| thin-depot: bystanders' saves, p99 | 0.59 s | 0.45 s | 0.5 s |
| time to step: p99; the last | 41; 44 s | **40; 47 s** | 34; 45 s |
| all photos | 127 s | 130 s | 135 s |
| box-dead: saves of tablets in step, p99 | 1.2 s | 0.59 s | 1 s |

thin-depot's way down still idles for an eighth of the time. Nothing was tried against that.

## A path that becomes longer

A rest went on until the longer delay had been the least for two epochs. No queue that others fill stands still to 2 ms for six probes, so that now ends it. In the model, a round trip that grows by 300 ms costs a pause of 3.3 s up and 2.2 s down, where it cost 7.8 s.
Whether answers are bulk now follows from their bytes between two beats, in place of a limit for pulls.

## Not done

A new comer's first turn comes within seconds, but does not always carry a photo of 200 kB, and the rest then waits for a round. Why that turn is slow was not traced.
A queue of 30 ms still loses packets before its delay shows. With turns, saves there took 0.8 s at p99 in the simulator. Backlogs of small changes take no turns, since a tablet's new writes would wait with them.
This adds seven named durations and removes none.

# Seeds of 0.11.0

Any change to the protocol alters a seed's course, so each seed names its commit, and each cause has a scripted test.

## Seeds that failed on 0.10.0

Six of 5,000 new seeds failed at ad5eec24.

| seed | symptom | cause |
|---|---|---|
| 12301280, 12302895, and the earlier 10014141 | a node "has set apart a log that nobody harmed" | **[The simulator's](bugs/simulator-forgets-the-damage-in-a-copy.md).** It put back a damaged copy of a disk, and took that for sound |
| 12304056 | a tablet keeps erased content | **[The same as 10021326](bugs/dropped-content-file-comes-back-after-a-power-cut.md).** The tablet lost power just after it had dropped a type. With only the flush's bound changed, the seed passes |

## A sweep at fa2e68e1

Seeds from 13000000 on, in a release build.

| family | ran | failed |
|---|---|---|
| plain | 630 | none |
| `--mixed` | 620 | 5, none by a fault of the product |
| `--logs`, `--zones`, `--maps` | 160, 32, 32 | none |

| mixed seed | symptom | cause |
|---|---|---|
| 13020307, 13020485, 13020567, and 17 | a tablet's outbox keeps an erased write | **A stated limit, which the simulator did not know.** The write is on the refused list, its object was erased and then expired, and the node that the tablet asks does not remember the erasure. That node was down from before the erasure until the expiry, or had been refilled or restored. The check now allows just that |
| 13020349, 13021125 | a revoked tablet is sent a later change | **The simulator's.** Its operator opened a restored cluster before it had repeated the lost revocation. `cluster open` repeats the journal first, and now the simulated operator waits for revocations too |

Having the simulator discard such writes was the other option for the first. But a discard also gives up the rest of the batch, which other checks follow.

Taking away a damaged device's excuse for going backwards made seed 40 fail, by [a bug of the product](bugs/heads-go-back-after-damage-to-the-index.md). It was the only one of the first 400.

## A sweep at 08d3687f, with those two changes of the simulator

Seeds from 13100000 and from 13200000 on, in a release build.

| family | ran | failed |
|---|---|---|
| plain | 700 | none |
| `--mixed` | 720 | 1 |
| `--logs`, `--zones`, `--maps` | 220, 44, 44 | 1 of `--zones` |

| seed | symptom | cause |
|---|---|---|
| `--mixed` 13120723 | a tablet is in step, and lacks an object after 60 s | **The simulator's.** It looked like a wrong digest, but the object had been saved 0.4 s before. It was a sign-off that had waited for a minute after a restore, as the guarantees allow. The minute now begins after that wait |
| `--zones` 13130081 | digests do not agree in time on a thin link | **[Fixed](bugs/a-waiting-sync-leaves-heads-half-of-the-minute.md)** |

The changes of the simulator for 13020349 and 13120723 have no scenario of their own. Each of those seeds passes at its own commit with that change.

## Crowds

About two in five of these seeds miss a limit of time or traffic, by the known issues on long batches and on many uploads. None loses anything.

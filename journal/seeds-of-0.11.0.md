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

## The last sweeps

The goal was 20,000 plain seeds and 1,000 of each other family. **It was missed.** That takes about eleven hours of one core, and the sweeps had two to four cores of an overloaded machine for an hour and a half.
All ran in release builds. Each family has a range of its own, 100,000 after the last. Failures are in brackets. Seeds ran in lots of 2 to 50, and a lot that was stopped is not counted.

| commit | from seed | plain | `--sites` | `--bundles` | `--private` | `--crowds` | `--mixed` | `--logs` | `--zones` | `--maps` |
|---|---|---|---|---|---|---|---|---|---|---|
| be617f11 | 15000000 | 700 | 140 | 140 (1) | 140 | 140 (53) | 140 | 140 | 140 | 140 |
| 1b9e8b6f | 16000000 | 780 (1) | 420 (1) | 420 (6) | 390 | 130 (45) | 260 (1) | 260 | 65 | 26 |
| 3cc38020 | 17000000 | 660 | 360 | 330 | 330 (1) | 110 (40) | 220 | 220 | 55 | 22 |
| 547718b7, before a rebase | 18000000 | 300 | 180 (1) | 150 | 150 | 50 (20) | 120 | 120 | 25 | 12 |
| 557b75f5 | 19000000 | 300 (1) | 180 (1) | 180 | 180 (1) | 50 (19) | 120 | 100 | 25 | 10 |
| all |  | 2,740 (2) | 1,280 (3) | 1,220 (7) | 1,190 (2) | 480 (177) | 860 (1) | 840 | 310 | 210 |

| seed | symptom | cause |
|---|---|---|
| `--bundles` 16200412 | an object is silently missing on a new tablet | **A wrong answer, [fixed](bugs/a-new-tablet-at-a-stale-box-calls-saved-objects-absent.md)** |
| `--bundles` 16200006, `--sites` 16100234 | a tablet beside a lying box does not get in step | **[Fixed](bugs/a-photo-waits-for-a-box-that-was-left.md).** Both pass with the fix |
| `--private` 17300183 | a box keeps dead bytes in a pack | **[Fixed](bugs/a-late-job-leaves-a-file-of-a-box-s-old-copy.md)** |
| `--sites` 18100093 | a box keeps the large payload of an expired object | **Open.** The payload was being fsynced when the cutoff came. A fetch that is cancelled then still gets its name, and the removal seems to have missed it. That was read from the trace and not proven. Tablets run the same code |
| 16000403 | digests do not agree in time on a thin link | **Open.** The tablet had a `sync` waiting and had just selected a type. That type's content took 53 s of the minute, and another type's heads came behind it. The tablet was making progress. It is like [an earlier bug](bugs/a-waiting-sync-leaves-heads-half-of-the-minute.md) |
| `--mixed` 16400152 | a node sets apart a log that nobody harmed | **Open.** It had been wiped and refilled while the third owner was cut off. It then restarted with an erasure that it alone had, and met that owner, which still knew a boot of the lost disk. So the erasure [lapsed](../docs/internals/claims.md#lapsed-records). That is safe, and costs a needless refill. The check was left as it is. A script of this story did not bring the lapse about |
| `--bundles` 15200040 | a bundle has moved the digest | **The simulator's.** The tablet crashed while it stored the bundle, so its digest could not be read |
| `--bundles` 16200095, 16200105, 16200135, 16200212 | a change is called saved | **The simulator's.** Each was an edit of the members that the world had not yet noted as saved. It now takes the tablet's word for those, as it does for other edits that a tablet shows. The first three were replayed, and pass |
| `--private` 19300068 | a tablet keeps the large payload of an **erased** object | **Open.** It has the shape of 18100093: the payload's fsync ran 15 ms before the removal. So that issue is not only one of boxes or of expiry |
| 19000090 | a tablet shows a head beside its descendant | **Open, and a wrong answer.** It was just after a restore of the cluster. The object was pending, and its heads had both the cluster's and the held ones, of which one was an ancestor through a change that the tablet lacked. Nothing was lost. It fails at be617f11 too |
| `--sites` 19100015 | a box does not serve a tablet within 90 s | **Open, and not explained.** After a restart the tablet left a box that had stopped lying, in one of its two spaces, and stayed in step at an owner. It fails at be617f11 too |

No open one has a test. The last three rows were found on the final code, too late for a fix. A seed that is expected to fail would pass after any change of the protocol.

### Crowds

Over a third of these seeds miss a limit of time or traffic. None loses anything. Of the first 430:

| narrow place | saves or syncs are held up | the longest | backlogs are sent over 1.25 times |
|---|---|---|---|
| links between nodes | 0 | | 0 |
| disks | 32 | 2.1 s | 6 |
| an uplink with a short queue | 55 | 3.0 s | 4 |
| an uplink with a long queue | 61 | 3.2 s | 0 |

The known issues had named only long batches and the short queue. They now have the long queue too, with an expected failure, and photos on slow disks. A seed that sent its backlog 2.3 times also held a save for 4.1 s.

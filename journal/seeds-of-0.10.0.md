# Seeds of 0.10.0

Commits have other sizes than in 0.9.0, so a seed soon takes another course. That it passes on another commit shows nothing. So each cause has a scripted test, which was seen failing before its fix.

## Seeds that failed on 0.9.0

| seed | symptom | cause |
|---|---|---|
| 62936, 7105517, 7108037 | digests do not agree in time on a thin link | **[Fixed](bugs/short-membership-comes-one-answer-to-a-round-trip.md).** Each round trip of 5 s brought one edit of the membership |
| 7105208 | a tablet moves 324 kB while it waits | **[Fixed](bugs/going-back-to-an-owner-brings-content-twice.md).** Its relay went back to an owner for which its cut was old |
| 7111097 | a tablet moves 201 kB while it waits | **[Fixed](bugs/going-back-to-an-owner-brings-content-twice.md).** It went back to an owner that had died just before a burst |
| 7104101 | `verify` finds a damaged file after the scrub | **[Fixed](bugs/mend-of-an-outbox-file-hides-its-damage.md).** A kill and a power cut undid a mend in place |
| 7104108 | a tablet's commit log keeps an erased object | A page of it could not be read. It read as zeros through its spare, so the wiping passed over it |

## Seeds that failed since

Seeds 8000000 to 8001259 of the main family ran at 998704ef, in a debug build. One of those 1,260 failed. Seeds 100 to 599 ran on an earlier commit, which was not noted, so 359 and 440 cannot be replayed.

| seed | symptom | cause |
|---|---|---|
| 359 | a space stays closed after a restore | **The simulator's.** Its operator opens before lost cutoffs are saved again, and a refused one then closed the space a second time; see [late cutoffs](late-cutoffs.md). Since d5a11476 it goes on opening until they are saved. That has no scenario of its own |
| 440 | an object is "silently missing" on a tablet | **The simulator's,** see below |
| 8000358 | a node keeps the large payload of an erased object | **[Fixed](bugs/payloads-outlast-a-lost-log-and-a-move.md).** The node had been wiped. Then its log's files went back, it lost power, and the object was erased while it was down |

The sweep ran while the operator still waited for those cutoffs.

### Why the check of seed 440 was wrong

The object had expired 53 s before. The joining tablet had all heads, and had yet to pull the membership with the cutoff. The check wanted a complete index to have each object that was saved before the join, unless the tablet knew of its cutoff.

An owner lists no object of an expired period, so no tablet can get one. The only way to pass would be to call the index incomplete until the membership is pulled. But the index is right: it has all that the cluster has, and nothing else. The tablet does not say that it is in step meanwhile.

Now an object that the tablet has never shown may be absent once its cutoff is saved. One that it has shown may still go only once the tablet has the cutoff, and no object may be absent before the cutoff is saved.
`expiry_in_the_feed::a_joining_tablet_rightly_lacks…` fails by the seed's message under the old check.

## A sweep at f59aadb4

About 700 seeds from 9500000 on ran in a debug build, and four failed: 9500065, 9500327, 9500498 and 9500596. A write stayed `Contested` at an owner that was cut off from the one that had saved its type's cutoff.
The cutoff's claim had the same hash as a freeze, and was taken for one. All four pass there with only that hash changed, as 8090765a does. The scenario is `expiry_in_the_feed::a_type_takes_writes_at_an_owner…`.

### Seeds whose digests agree minutes after the last fault

That figure includes uploads, and a write that is being uploaded has not stopped. In seed 82 at b05c10ca a tablet sends over 1.1 MB of large payloads on a thin link, which takes 500 of its 536 s.
Of the sweep's seeds, 13 took over 100 s. In each, digests agreed within 28 s of the last upload's end.

The check is wider than the guarantee. Each link under 2 Mbit/s gets four round trips and 64 bytes for each missed head on top of the 60 s, which came to at most 24.6 s. The guarantee adds nothing unless the heads take over 30 s.
None of the 103 seeds with such an allowance needed it, but one had only 0.3 s to spare. That led to [a bug](bugs/content-leaves-too-little-of-the-minute-for-heads.md) which the allowance had hidden.

## A sweep at 6c2cdc4b

One of about 1,250 plain seeds failed, 9601251, and so did the mixed seed 9600963. Both said that a change was saved whose refusal was final. **That was the simulator's.**

In both, a tablet offers a batch with a change to an expired object, and is told `Gone`. Its disk is behind, so it looks the cutoff up, refuses that change, and offers the rest, which is saved. No node logs the refused change.
But the simulator takes all of a batch for saved once any of it is, except for what the device has left out. It knew of that only if the device's membership had the cutoff, and a cutoff that is looked up is not in there.

Now a device may also leave out a change once a node has answered its look-up with a signed cutoff that covers it. A verdict `Gone` alone still allows nothing. This only withholds an inference: a refused change that a node logs, shows or calls saved fails a seed as before.
`retention::a_tablet_whose_flush_hangs_saves_the_rest…` now asserts that the expired change does not count as saved, which failed under the old rule.

## A sweep at 50032ee7

Of 4,000 plain seeds from 10000000 on, 10003506 and 10005414 failed in that way, and both pass with the new rule. Seed 1077 showed [a needless quarantine](bugs/a-refilling-node-is-taken-for-one-that-has-slept.md).

## Seed 10008138

At 7e002ac0 and at 50032ee7, a tablet "could go on, and did not". **That was the simulator's.** The tablet's disk hangs after a restore of the cluster, and its unsaved edits follow changes that the restore has lost. It offers them, and is told `ParentMissing`.
To bring the parents back, or to refuse the edits, it has to write. The guarantees say that its writes wait until the disk answers, and that it still offers its outbox. The check of progress now lets such edits wait while the disk hangs, and no others. They have to be decided at rest as before.

## Seed 10011738

At the same two commits, a fetch ends without an object that was saved. **That was the simulator's.** The space is deleted while the fetch waits, and the node then answers `Absent`. The check allowed that after a cutoff, and now also after the space's deletion, once that is saved or on two nodes.

## The last sweep, at 7e002ac0

| seed | symptom | cause |
|---|---|---|
| 10012020, 10017960 | a tablet moves backwards | **[Open](bugs/expired-object-is-shown-without-its-last-edit.md)** |
| 10014972 | a tablet keeps erased content | **[Open](bugs/erased-content-is-copied-after-damage-to-the-index.md)** |
| 10021326 | the same | **[Open](bugs/dropped-content-file-comes-back-after-a-power-cut.md)** |
| 10017174 | a backup's spare is damaged | **[Fixed](bugs/torn-spare-of-a-backup-comes-back.md)** |
| 10014141 | a node "has set apart a log that nobody harmed" | **The simulator's,** and not mended, so the seed still fails |

In 10014141 the node's log is damaged at 21.9 s, and rightly set apart. That folder is gone by 30.9 s, and the node later counts as mended. At 60.3 s an older copy of its disk is put back, which has the folder before the node has started. The check takes it for a new one.

## All new seeds, from 50032ee7 to 3a15ee49

The aim was 50,000 plain ones. Each takes about 2.5 core-seconds, and the machine had other work.

| family | ran | failed |
|---|---|---|
| plain | 21,000 | 13: three of the backup's spare, three that move backwards at an expiry, two with erased content, and five by errors of the simulator, of which 10014141 is left |
| `--mixed` | 1,500 | 4, with the symptom of the refused list's known issue. One was traced |
| `--logs`, `--zones`, `--maps` | 750, 500, 500 | none |

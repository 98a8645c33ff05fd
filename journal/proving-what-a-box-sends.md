# How a tablet proves what a box sends

**The problem.** A site's box can be stolen, and a tablet must not show, store or pass on anything false from it. Owners sign each type's digest at a cut, but a digest can be checked only
at the end of a step, and a return has steps of many megabytes. Checking afterwards is too late: held content that honest heads do not cover goes to the outbox, from where a revoked author's change
can get saved. The check is a cost on the main job. The aim was a return from a box in at most 1.2 times the time from an owner.

## Options

| option | why not, or what came of it |
|---|---|
| Apply in the open commit, and roll back | A commit is one slice, under a millisecond, and is shared by all spaces. Even the steps of a tablet in step often take several. It would also have been a second mechanism beside the one for long steps. Not built |
| Apply, and keep an undo log | Every reader, event and outbox rule would have to know that some heads are provisional. Not built |
| Have owners sign ranges, so that each frame is proven alone | Nodes keep one hash for a type, and none for a range. Not built |
| Keep the box's frames, check them, and then apply the same bytes | Unsound in a subtle way. Hints and brief names are resolved against the index, which differs between the two passes, and their checksums are not cryptographic. Applying also takes a change that the check would pass over, if its tree is present. Not built |
| **Work out where a step leads, write its items out anew, and apply those** | Built, for short and long steps alike. The batches have the usual format, so applying keeps its fast paths, and signatures are checked once, in the first pass |
| The same, but write the runs of heads in the first pass and only install them in the second | It would save the second set of hash terms, about 5% of the samples. But a run is lost to any flush in between, and the store remembers only 16 installs. Not built |

## What it costs

`examples/tablet away-shift depot`: one tablet that has missed 1.5M changes, on a link of 100 Mbit/s and 4 ms, from an owner and from a real box in turn. The machine's 32 cores had a load of 55 to 90,
so the times are noisy, and the same run varies by a factor of two. The first build is bc08121d. Nothing was timed on an idle machine or on Arm.

| space and bytes | build | from an owner: seconds; CPU | from the box | ratios of time; of CPU |
|---|---|---|---|---|
| 3M objects, 49 MB | first | 7.6, 9.2; 8.0, 7.7 | 11.6, 11.5; 11.1, 11.4 | **1.52, 1.25**; 1.39, 1.48 |
| the same on a quarter of a core | first | 56, 48; 8.0, 8.8 | 76 (see below), 66; 9.9, 11.1 | **1.35, 1.36**; 1.23, 1.26 |
| 1M objects, 39 MB | first | 6.4, 10.9, 5.0, 4.3; 6.9, 7.9, 7.7, 7.2 | 8.0, 6.3, 4.5, 4.3; 8.3, 9.8, 9.4, 8.8 | 1.25, 0.58, 0.90, 1.01; 1.21 to 1.24 |
| 1M objects, 39 MB | spool not compressed | 5.5, 5.4, 5.9, 7.6; 6.9, 7.0, 6.8, 7.4 | 5.9, 6.0, 6.2, 8.6; 8.8, 9.1, 8.1, 10.3 | 1.08, 1.10, 1.04, 1.14; 1.18 to 1.40 |
| a join of 1.1M objects, 99 MB | spool not compressed | 19.4; 18.2 | 27.8; 21.1 | 1.43; 1.16 |

So proving costs a fifth to a half more CPU. With a core to spare that hides behind the link, since one type is applied while the next is proven. **A tablet that is short of CPU misses the 1.2.**
Peak memory was up to 11 MB higher.

In the first profile the box's run had 20% more samples. Hashing was 9 points of that, mostly each tree's two terms worked out twice, and compressing the spool was 4. Without that compression zstd's share
fell from 7.2% to 4.1% of the samples, which is less than the noise of the totals. The next gain would be to hand the first pass's terms to the job that writes the run.

## What the design had missed

- **A purge covers nothing.** Its id depends on the tree alone, and it replaces all heads. So a forged change followed by a real purge comes to the signed digest. The changes before a purge are left out.
- **The hash counts modulo 65,536.** One false head that is named so many times adds nothing to it. So "each tree once" is checked, by the frames' ranges, and not left to the digest.
- **A cursor is not all that a tablet has seen.** A frame is applied in slices and its cursor stored at the end, and a second owner's cursors start behind the first's. A box could use the gap to take heads back.
  So the types that are beyond their cursors are stored. That record could not be derived from the cursors. A cursor whose digest has not matched counts as beyond too, which the simulator found.
- **A beat's sum of 8 bytes** is no defence against a box that can choose among many signed states. Each type is checked against the signed table.
- **`Started` is a claim as well.** A list without a selected type would have told the app that its content had synced. The types come from a signed cut.
- **`Locate` holds in one log.** Another owner may order two concurrent changes the other way, and would then call an unsaved edit covered. It goes to the signer, in the same boot. Selected types come as changes, which need no such question.

## Wrong guesses

- *Histories that take several answers can be left to an owner.* The feed also cuts short histories, with no word of the rest. The tablet dropped each part, since it reached no head, and asked again for ever: 6 of 40 simulated
  seeds. Now the beginning waits in memory, and the next pull goes on from its heads.
- *A box that sends nothing for 10 s is stale.* On a quarter of a core the tablet was still applying its spool long after the box's last frame. One such run took 68 MB in place of 49, and a scenario shows how: the tablet left for an owner. Its own work now counts.
- *A restarted box answers at once.* On a full uplink it needed 10 s, and its tablets left just then. It now has 20 s.
- *A tablet that wakes has nothing to wait for.* One that woke during the box's restart took 0.4 to 0.7 MB from an owner. A refused dial to its last box now holds it for 4 s. Away from the site that dial gets no answer, which costs 0.5 s once.
- *A subscription that the tablet itself ends is no fault of the box's.* A box can bring that about again and again, and the pauses in between kept the tablet from the owners too. It now counts as a lost connection.

## The timers

A box can fake any sign of work, and an honest one makes a crowd wait for over a minute. So no single time-out both keeps the crowd off the uplink and frees a tablet from a liar. There are two: 10 s without a sign, and 150 s whatever the signs.
They live in one type, `SiteChoice`, which the runner's light devices share. The second has since been [replaced](leaving-a-box.md).

## Not solved

- A join at a site takes about 220 kB over the uplink, against a target of 50 kB. The tablet learns of the box from the members, and the owner's stream is on its way by then. Holding that stream would slow every join elsewhere, unless
  the owner went by the tablet's public address. [It now does](leaving-a-box.md#a-joins-first-bytes).
- A tablet that has never reached its site's box cannot name the site, and so passes the owners' gate while that box is dead.
- A pinned object of a skipped type comes from an owner, once for each tablet, and not at all while the uplink is down.

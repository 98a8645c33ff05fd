# The simulator

**Problem.** The promises are about orders of events that real processes reach once in a long while: a power cut between
two writes, an acknowledgement that arrives after its sender was wiped. They have to be reached on purpose, and replayed.

## Decisions

**"Saved" is checked against the bytes on the disks.** Asking a node whether it has fsynced a change would trust the code
under test. The world searches each disk's durable image for the change's signature instead, which knows nothing of
formats, and takes about 3% of a run's CPU time (`perf`, 150 seeds). The search is linear in the log, so scenarios with
thousands of changes turn it off and keep the final checks.

**Real signatures and hashes.** A test-only shortcut would have meant a second code path in the model. In the same
profile no function is above 6%, so it would not have bought much.

**Many short runs, each with a random subset of the faults,** rather than a few long ones: about 45 saved changes and
18 simulated seconds a seed. Tiny overlays, frames and pages stand in for large data. A failure's trace is then short enough
to read. The other way was not built.

**The drivers do the least that their contract allows.** They tick only when asked, so a lost wake-up is a hang.

## What it found

Each of these was in code that passed its own tests. Rates are from the run that first showed it.

| fault | about one seed in |
|---|---|
| a power cut and a full disk at reopening made durable objects unreadable | 2,500 |
| a payload was asked for on a connection that had just closed, and never again | 5,000 |
| `verify` took a node's payloads that were not fetched yet for damage | 5,000 |
| a damaged index block made lists short, with no error | 1,200 |
| after a cluster restore, a change whose parent was lost stayed unsaved for ever | 1,500 |
| unsaved changes were listed without their damaged parents | 3,000 |
| a kill during the first opening, and a later power cut, left a folder that never opened again | 25,000 |
| a cached index hid a hole from all readers but the merge | 25,000 |
| damaged entries were dropped one commit before the index was marked incomplete | 25,000 |
| a peer's stale memory of a wiped node restarted its recovery, and blocked a change of map | 25,000 |
| comparisons waited behind a device's own bulk requests: 51 s to converge | 25,000 |
| a relay dropped a payload request, and the fetch hung | 20,000 |
| after a cluster restore, a tree waited for a payload that no longer existed | 20,000 |
| a ledger saved with a stale length hid the loss of a log's end | 15,000 |
| `in_step` was true while the first frame of a new type had left trees pending | 100,000 |
| a payload whose fsync had failed was resumed from the page cache, and lost at a power cut | 100,000 |
| a leaving node, restored after the seal, vouched for a space that it no longer followed | 100,000 |
| a change was saved under a new map while two old owners still passed barriers under the old one | 100,000 |
| a leaving node with a hole in its log held up the change of map for ever | 100,000 |

The last five came from the first run of 100,000 seeds, after 20,000 had passed. Three are in the change of map, the one
place where the starting design's joint quorum was replaced on paper alone. A fix that changes the size of a frame
changes every seed's course, so a seed that then passes proves nothing: the two wrong answers there each got a scenario that
fails without its fix.

Scenarios found two more: a device compared for ever against one wrong digest, and a new cluster reported ready up to a
second before that was durable.

## Wrong guesses

- The first check wanted a change and its large payload on the *same* two nodes, and failed 58 of 5,000 seeds. The payload
  travels first, and another owner may be the first to acknowledge the record. Each part is on two disks, which is what
  surviving one loss needs, so they are now counted apart.
- The first link model took a frame off the socket only when it had arrived whole. That left the link idle after each large
  frame, and made a sound page window look like 65% of the link.
- Fourteen of fifteen planted bugs were caught at once, most by the first few seeds. A new owner that served without the
  sealed logs got past 3,000 seeds: it needs a save between the end of the copy and the seal, and then a partition. It now has a
  scenario, and random faults are aimed at the seal.

## Two seeds in 100,000

A change to any message's size or timing alters every seed's course, so each full run explores anew. The runs after the work on
speed found two faults, in code that had passed 100,000 seeds before.

- **Seed 77749.** A node was wiped just after the seal of a change of map. It rightly did not read back a space that it was
  leaving, and then reported ready, while the new owners had not yet fsynced a change that it had held. The ledger already
  knew that the loss was not made up for; the status now says so too.
- **Seed 95999.** After a restore of the whole cluster, a device's index came to differ from the nodes' after the type's last state, and it
  said that it was in step for good. Digests were checked only when a frame brought a state, on the guess that only frames move heads.
  Storing content can move them too. Which change did so here was not traced. Each beat now checks every type that had no frame, which
  covers any such cause within two beats.

## Three more, and a run that did not end

The run at 49265c7 failed two seeds and hung in a third. All three faults were older than the changes that had altered the seeds' courses.

- **Seed 49398.** The last node to finish a removal told the leaving node, and was wiped 3 ms later, as the other two lost power. The leaver
  said that it could be switched off. The rest were still sealed, and beside a node that has lost data they wait for every old node. A leaver now waits to see two
  others at the end. The first fix asked that of any node that finds itself outside the map, and one that had slept through two replacements knew only one. The second asked it only of a node that had seen
  the change, which left the fault open for one that had slept through it. It is now asked whenever the node knows two that remain.
- **Seed 65410.** A node recovered from an old disk. A peer whose own disk was stalled then lost power, fell back on what it knew of a still earlier boot, and so
  began a second recovery, which waited for a node that had been destroyed since. One recovery now covers every boot that the node or its peers' cursors know.
- **Seed 84610.** A flipped byte took the stored hash of a type with no objects. A lost hash reads as empty, the recount agreed with that, nothing
  was written, and the next look raised the alarm again. The run showed only a count that stopped at 99,000; the seed was read off the stuck thread's stack.

The fix for [holes](holes.md) landed in between, and the first two seeds then passed without their own fixes. So each of the three has a test that fails
without its fix, and none relies on its seed.

## A family of seeds for damaged logs

**Problem.** Five readings each found a fault around [holes](holes.md) that 300,000 seeds had not. In 1,500 seeds streams met 9 holes, none
in an unsaved part. Raising the rate of damage among the other faults would have altered every seed, and still left its place to luck.

So `--logs` is a family of its own, which chooses the record by what it is: unsaved, lacked by a co-owner, a parent, a copy. Holes are counted
from the nodes' own warnings. In 2,500 seeds streams met 4,082 saved holes and 174 unsaved ones, and replays 1,388 and 702.

| fault | about one seed in |
|---|---|
| a read that fails once and later succeeds left an owner without a saved change; until then known only by reasoning | 80 |
| a replay kept the unsaved child of a lost change that had forked from behind its tree's heads, and all streams then waited for that parent | 500 |
| after a rebuild, a node shipped a repair's copy that its index lacked, and then inherited from its taker a cursor past the original | 10,000 |

Random moves alone seldom led a follower past a hole that could not be mended: a node that trusted cursors from before its restore got through 1,500 seeds.
A third of the episodes now begin that way. The fork took one seed in some 20,000 until the seeds' writes were made to fork on purpose.

Two fixes can still be taken out unnoticed in 1,500 seeds: ending a link that has been answered before it passes a hole, and dropping the waiting
answers once a hole is mended. The first probably needs a stream that is held up by its window, and no seed's log is that long.

## Two waits that 100,000 seeds found

Both showed at 7d43391, after 5,000 to 30,000 seeds had passed on each commit before it.

| seed | what it showed | cure |
|---|---|---|
| 30,209 | The node had room for a small pull and put off a large one. That paused all fetches, so the small type moved by one answer in each pause, and the large one never. | an answered fetch may be replaced during the pause |
| 45,614 | A saved change was still in the outbox when a restore took it from the cluster, and its payload was damaged. Only unsaved changes were refused for that, so it was offered for ever. | a node's asking for the payload shows that it is not saved any more |

## Seeds after the rebuild of saving and serving

About one seed in 4,000 failed, all in the checks of progress, of waiting traffic or of the 60 s. None lost data or gave a wrong answer.
A seed's number holds only for its commit, so each cause got a scenario where a short one would show it.

| what it showed | cure | its scenario, before and after |
|---|---|---|
| "A parent is missing" ended probing, but a node that cannot save says that too. | It earns twice the batch's bytes, which may go between probes. Ignoring the verdict would leave a thousand such changes to go one in 4 s, and none would ever be refused. | 10 MB a minute; under 0.5 |
| After a round of the owners a device asks other nodes for a newer map. Their redirect drew an owner at random, so the one that worked lost 13 draws running. The first guess was that it stayed suspect. | Such a redirect leaves the device's own order alone. | worst of 60 cases 22 s; 8 s |
| On 20 kbit/s, a quiet space's overdue heads took turns with another space's content. | They go first. That is only for quiet spaces, since a busy one would then have the link for ever. | over 60 s; 49 s |
| A reload of the outbox forgot that the cluster could not save. | Probing outlasts it. | none: it takes damage to a device's own tables, found by the scrub during an outage |

A seed takes 0.4 core-seconds, and the profile is flat: copying, hashing and signatures take 6% each, and the checks about 15%. mimalloc gained nothing
(34.5 s against 34.0 s, side by side on a busy machine).

## Seeds that failed in 0.7.0

Six of some 65,000 seeds failed at the release. None lost data or gave a wrong answer. Each was replayed at that commit, and the four causes in the product were all still there
in 0.8.0, as their scenarios showed.

| seed | cause |
|---|---|
| 804906, 7012884 | [heads wait behind a page](bugs/heads-wait-behind-a-page-on-a-thin-link.md) |
| 7039954 | [a relay that has stopped is tried again and again](bugs/device-is-sent-to-and-fro-by-a-relay-that-has-stopped.md) |
| 7036320 | [an upload crawls after a dip in the rate](bugs/upload-crawls-after-a-dip-in-the-rate.md) |
| 911203 | [a revoked device with a full disk sends its backlog for ever](bugs/revoked-device-with-a-full-disk-offers-its-backlog-for-ever.md) |
| 7006932 | The check was wrong. The signature's first byte ended one segment of the commit log, and its other 63 began the next. Both were fsynced. The search now also covers the seam of two segments. |

A restored cluster used to get the time for all content on top of its 60 s, which the manual does not promise. It now gets only the time in which a device on a thin link has lost changes to upload.

In a later seed, a node's index had one change of a batch of four. It had fetched that as a parent at the seal of a map, and did not serve the space, just as
[the manual](../docs/internals/replication.md) says. The check allowed that only after a loss. It now also does while the node changes its map, and still never for a node that serves.

Another seed ran `verify` 0.4 s after it had made a sector of a device's file unreadable, and `verify` rightly said so. Such a device now runs for 30 s first, in which its scrub has to mend the file.

## The planted bugs, run again for 0.8.0

The seeds had found none of the lost data and wrong answers that testers found in 0.7.0. They were given the faults that they lacked, and then all 97 planted bugs were run.
The named tests caught their 55. Of the 42 that were left to the seeds, 37 were caught within 131 seeds, and these five were not within 400:

| planted bug | caught at seed | now |
|---|---|---|
| a repeat is called saved by its record alone | 407 | as it was |
| an index is trusted although its files disagree | 747 | as it was |
| a round that goes on at another node ignores the device's cursors | 1,598 | a new scenario, in which cursors are lost in mid-round |
| one owner alone checks membership | 2,373 | names a scenario that there already was |
| the feed overtakes a comparison's answer | none of 3,000 | a new scenario |

The last takes a job that is slower than a beat, on the one step whose answer has entries, and an edit to one of those. Its scenario holds each step in turn. The first form of that caught the bug only by luck: it let two steps
through at once, and checked the device too late, when the comparison had already mended the heads. So it was tried with five seeds.

A second run, after further fixes, missed one that the first had caught: a session that leaves a ring takes over the tracks of other selections. Its scenario had been about something else, and met it by chance. It now has its own.

One kind was still out of reach: no seed's app ever discarded or retried a refused write. One seed in seven now ends so, which leaves every seed's earlier course as it was. A retry that offers a part of a batch is caught at seed 115.
In 1,500 such seeds the product was never wrong, and the new check twice: it took a failed write for a listed one, and held a waiting `sync` to a change that had been refused and was then retried.

A build for each bug would have taken hours. So for this run all were built into one program, each as a second body of its function behind a variable of the environment.

## The first 100,000 seeds of 0.8.0

Six failed. Four were the product's: [undecided writes](bugs/undecided-writes-are-sent-again-and-again.md) twice, [a restart on a failing disk](bugs/restarted-device-on-a-failing-disk-offers-nothing.md), and
[a device that left its node](bugs/device-leaves-its-node-during-a-comparison.md). In two, the simulator asked for more than is promised.

| the seed | what is promised | the simulator now |
|---|---|---|
| A device never opened again. A block of its metadata was unreadable in one copy, and flipped in the other | it [waits for the sector](second-copies.md), until `verify --repair` gives that up | runs the repair for a damaged device whose opening fails with `EIO`, requires that to report a loss in both copies, and then asks all that it did before. That showed [a bug in the repair](bugs/repair-ends-with-an-error-and-no-report.md) |
| A tablet stayed out of step for a photo that had lost its second copy in a change of map. The only holder and the author were cut off | such a change can be shown before its payload is safe | excuses that after the 45 s, if the tablet has every head, its own writes are saved, and each pending object has such a payload that nobody in reach has |

## Seeds with backups, deletions and the cache

Of 1,700 new seeds, four failed in these ways.

| failure | seeds | what the trace shows |
|---|---|---|
| dead bytes in a file of the cache | 2 | The simulator had spoilt that very file before the deletion. One of its ways is to copy in the next file, which can be another space's. The check now passes over what the simulator has copied, and both seeds pass |
| a backup lacks `spare-catalog` | 1 | [Two runs in a row were killed](bugs/backup-lacks-its-spare-catalog.md) between the two copies |
| a deleted space's large payload stays on a node (seed 9102) | 1 | [The deletion overtook a fetch](bugs/part-of-a-payload-outlasts-its-space.md) |

## Its speed in 0.9.0

**Problem.** A seed now takes about 1.5 core-seconds, so 100,000 take 80 minutes of 32 cores. The aim was several times less, with every seed's course and every check as they were. That is missed.

The guess was that the checks had grown dear. But the seeds have grown: one lasts 100 simulated seconds and saves 150 changes, where the first had 18 and 45. `perf` on seeds 1,000 to 1,079 gave these shares, which overlap:

| what | share |
|---|---|
| calls on nodes and devices, without their jobs | 43% |
| copying bytes; allocating | 8%; 8% |
| reading back what a device shows | 9% |
| searching files for signatures | 5% |
| Ed25519; BLAKE3; zstd | 5%; 4.5%; 1.7% |
| reading logs around each packing | 4% |
| checking frames against the durable ledger | 3%, and 15% with `--maps` |

| tried | gain |
|---|---|
| parsing a ledger only when its bytes have changed | Kept. It spares most of 2%, and of 13% with `--maps`. It was not timed by itself. |
| fat LTO, one code unit and `target-cpu=native`, with `MIMALLOC_PURGE_DELAY=-1` | 1.14 times |
| the same with profile-guided optimization | 1.30 times, and 1.19 without that variable |

Those are CPU times of four seeds, with all programs sharing one core at the same time, and equal fingerprints. Runs side by side on different cores of the busy machine gave from 0.9 to 1.4 for the
same pair of programs, so they say nothing. Such a build takes about ten minutes there, so it pays only for long sweeps, and the release profile stays as it is.

Several times less would take shorter seeds, and so other courses.

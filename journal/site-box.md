# What a site's box is made of

## The problem

A box has to do two things that nothing did at once. Upstream it needs all that a device has: thin links, failover, comparisons, restores, erasure and a cursor that outlasts a crash.
Downstream it needs all that a node has: 150 tablets come back within a minute, each 1.5M changes behind, and two cores can fill their radios only if they share encoded runs.

The hard part is that a return takes up to a minute, while the box moves on at 5,000 changes a second. What a tablet is sent has to come to the digest of a cut that an owner has signed.
So the box needs each tree's heads *as they were* at that cut. A device's store has only the latest, and no order in which things happened.

## Options

None but the last was built. They were judged by reading the code.

| option | what stands against it |
|---|---|
| Today's relay, with a reader's key | It has no index, so it can make nothing without the uplink, and it fetches its whole history again after a restart. In a trial that took 16 MB where a device took 0.2, and the site did not recover |
| Serve from the replica's own store, with stamps in its stubs and marks that give each type's length | It stores each change once. But stored runs, pages and pulls all read a node's log by offset, and a device's content has no tree ids or heads, and is moved by erasure and by unpinning. That is a second set of readers. The replica is also between signed cuts for most of any catch-up, so each round would have to be spooled and then applied, and the box could serve no new tablet while it applied one |
| A thin client of its own that writes a node's log | It stores each change once too. But it is a second copy of the device's side: links, flow control, failover, comparisons, restores. A mismatch would mean fetching a whole type again |
| **A replica, and a copy of it in a node's kind of store** | chosen |

With the copy, the feed needed about 150 lines, and the replica about 40 beside two new files. The copy is checked against the signed digests before it is shown, so it does not matter how the replica got there:
by the feed, by a comparison, or after a crash. It stays at the last cut while the replica is in the middle of a round, so nothing is spooled. And whatever goes wrong with it, it can be made again without the uplink.

The price is that the index and the small changes are on the disk twice. Large payloads are not. There is also one fsync between an owner's flush and the box's.

## Heads without changes

Nine tenths of a busy space's changes are of types that the site skips.

| option | |
|---|---|
| A new kind of record in the log | About 150 bytes a move, or 65 GB a day. Histories, packs and the scrub would all have to learn it |
| The earlier heads in a note | 40 bytes a move, or 17 GB a day |
| **One byte of a note as a stamp, and the earlier heads in memory** | 0.4 GB a day, which packs to nothing. A million moves take 56 MiB, and cover a round of over three minutes. After a restart no round has an earlier goal than the index, so nothing is missed |

## Every cut is whole

An owner sends selected types at each flush and the others once a second. A box's cuts would then have had a different place for each type. It asks for all types at each flush instead.
Among 3M objects few change twice within a second, so that costs little more than the frames' headers.

## A type that a tablet brings later

The first version dropped the type's heads and logged its histories as new changes (352568a9 replaced it). That was simple, and wrong for a depot.
The space was closed for as long as the copy took, and every tablet that skips the type was then sent all of its heads again: 80 MB each for a million objects.

Now the histories are attached beside the cuts, and the trees keep their stamps. Only the tablets that select the type get it again, if their cursors are from before that.

## Wrong guesses

- **That a feed names each tree once in a span of heads.** It does unless the link's frames change their size on the way. The next piece then starts a little early, which no device had ever minded. A tablet that proves a step does.
  A box now makes a run of its own for the rest of that slice.
- **That counting dead bytes would take expired content off the disk.** A file with under a fifth dead stays, and on a node the scrub finds it later. A box now searches after each cutoff. The simulator found this in 9 of 40 seeds.
- **That a search of the log needs only the trees whose last record starts within it.** A search can begin in the middle of a record. On a node the tree's `changed` then gives it away, but an attached history lies after that.
  One change was missing from every later join, in one of 50 runs of a test with real processes. No tablet took the step, since its digest was not the signed one.
- **That a search after a cutoff is needed only if the index loses a period.** A power cut can leave a period's only record in the log and in no index. Every cutoff now starts one.
- **That a file can be packed once it is closed.** It has to be durable too. If a slice was waiting for its fsync just then, the box found nothing to do, and an erased record stayed until the next deletion.
- **That the type to give up is the largest on the disk.** One whose first video was still on its way had no size, so the box gave up the work orders.

## What it costs

In one full `shift-change.toml` the box took 1.4 cores during the crowd, and at most 876 MB. In a smaller crowd's profile no function had over 5% of the time, and coding content by its codebook led.

## Not built

- A box does not hold pinned objects of skipped types. Tablets ask an owner for those.
- It never gives up a space or a type just because no tablet has asked for it lately.
- When the copy is made again its marks are lost, and every tablet is then sent everything over the local network.

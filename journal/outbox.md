# The outbox

**Problem.** Unsaved writes must show in reads and in the digest, never in the wire comparison, and may leave only when
the index covers them. Nodes can be slow, dead, or restored from a backup.

## When a change leaves

Three signs that the index covers a saved change were on the table:

| sign | works when |
|---|---|
| the change is a known head, an ancestor of one in the outbox, or held by a present tree | the feed brings it back: nearly always |
| a frame with a state follows the verdict on the same connection | the verdict came from the node that serves the stream |
| a barrier asked for after the verdict has passed, and every digest matched | always, hedges and relays included |

The first and third are built. The third alone would cost a barrier for each write, and each barrier brings the beat
forward. So it is asked for only when a saved change is still queued after 300 ms. The second would have been a third path
that covers nothing the others do not.

## Hedging

The first rule was 400 ms without a verdict, plus twice the usual wait. On a link of 500 kbit/s one 64 KB offer takes a
second, so the device took its own link for a slow node: 2,000 changes (about 1.06 MB) went up as 1.84 MB. Waiting for the
node's heartbeats to stop was no cure, since they come once a second. No time now counts while an offer
is crossing the link, as measured by its echoes, and the same outbox goes up in under 1.25 times its size. A single sign-off is still
saved within a second of its node's freezing. Both are tests in `crates/replica/tests`.

## Wrong guesses

- **"A write whose fsync failed can stay queued."** The store keeps such a commit and writes it later, which looked
  harmless. But the app had been told `storage_full`, so trying again made the object twice. Such writes are now withdrawn.
  They were never offered, so nobody else has seen them.
- **"Parent missing always means try again."** The simulator restored a cluster from a backup while the only device with
  the parent had narrowed it away. The child stayed unsaved and that device's digest never agreed. Refusing it for good
  would lose work whenever another device brings the parent back later. So after 20 s it goes to the refused list, and it
  returns to the outbox if the parent turns up. The timer first ran for each change, and a tree with two such branches took
  47 s; it now runs for each tree.

## A refusal after a restore

A restored cluster may have lost a grant, and would refuse good work for good. Holding all offers until membership has been
compared would add a round trip to every reconnection. Offers leave at once instead, and "not permitted" is believed only
for an offer made after the membership was known to agree.

## Long writes on a damaged disk

In 0.4.0 a long write's records counted unless a mark was over them. Damaging each commit in turn showed four ways for that to go wrong:

| the commit that is lost | what happened |
|---|---|
| the one that stored the mark | an unfinished batch was offered |
| one that cleared records away | those came back without a mark, and were offered |
| the one that finished the write | the mark came back, and a confirmed batch was cleared away |
| the one that removed the mark of a failed write | the mark came back over later writes that had reused its numbers, and they were cleared away |

Each record now has its write's tag, and counts only with a receipt. What has none after damage is listed as refused, since nothing tells a lost mark from a lost
receipt. The tag first went after the record, where 0.4.0 would read past it. But 0.4.0 offers the stored bytes as they are, so the records need a new version either way.

A finished batch that loses some records goes to the refused list, since the cluster must not save a part of one. The app can still retry it.

## Draining a long queue

Each commit placed all the queued changes of every tree that it touched. With edits spread by Zipf's law the busiest tree is in nearly every commit, and
300,000 edits took 128 s. While a tree's entry only moves forward, the new overlay follows from the old one and an index of children, and what retires is
the ancestors of what was shown. Anything else, such as narrowing, damage or a refusal, still places the tree anew.

What is left is the device's one thread, at about 20 µs an edit. The nodes have saved all after half the time. In a profile of 300,000 edits, a third was applying the feed, a third
retiring, and a sixth offering and verdicts; a fifth, spread over those, was finding each record in the store three times. Two things were needless: the overlay was worked out twice where known and held heads
are the same (9% for both), and the list of saved changes was searched whole every 300 ms (4%).

## The verdict on a long batch

One verdict saves up to 32,768 changes, and marking them was one step under the device's lock. Each hold of the lock was timed in the thread's own CPU time, during three batches of 20,000 new objects.

| hold | before | after |
|---|---|---|
| the verdict | 11 to 15 ms | slices of 256 changes |
| looking for the batch's parents before offering it | 4 to 5 ms | none: a batch knows whether it has any |
| holds over 1 ms; the longest | 13; 15 ms | 3; 1.3 ms |

Sets of ranges would make the verdict one cheap step, but the app is told of each change, so that would need slices anyway. Offers wait while slices are left, so a batch that is half marked is never sent again.

## The window

Any `Unavailable` narrowed it at first, and it grew back only by what was saved. A node that was starting thus cost the next backlog over twice its time. A node that has no room now says `Crowded`.

## Not solved

The outbox's order and heads are in memory, and opening reads every record: 1.2 s for 200,000 unsaved changes.

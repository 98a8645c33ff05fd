# Streams that pass a damaged record

All of this but the backstop has been replaced by [setting the log apart](setting-apart.md).

**Problem.** A shipper that cannot read a record passes over it, notes the hole, and lets none of its `Pong`s count until the
hole is mended. That kept the damaged node from vouching wrongly. But the follower's position in that log went on, and three
savings took a position to mean "has all before it": a shipper leaves out what the follower has from its origin, a follower
drops such a batch unread, and since d807975 a read-back does the same. So the sound owner left out the very change that the
hole had held. If the damaged one then died, the follower passed barriers without a saved change, and never got it.

A reading of d807975 found this, and a test showed 10,002 objects of 10,003. The first two savings are older, and fail the same way when
another space pushes the change out of one owner's memory alone. No simulated seed could find it: a seed's logs never outgrow the 32 MiB
that are shipped from memory, unless the shipper restarts, and then its positions are of another boot.

## Options

| option | verdict |
|---|---|
| take d807975 out | Passes the first two tests, and leaves the older savings wrong. |
| stop the stream at a hole until it is mended | The damaged node could not save meanwhile. And the repair's copy lies at the end of the log, so a follower between the hole and the copy is wrong all the same. |
| say in each `Ship` where the holes are | Needs a new wire format, and the follower would have to remember them. |
| **claim a position only after a `Pong` that counts; end a link that has had one before passing a hole** (ce29829) | No new message or stored field. A node that is catching up gets some changes twice. |

## The fix that was not whole

A second reading restored the damaged node from a sound backup. The backup has the record and no memory of the hole, so its `Pong`s
counted, while the follower's cursor was still past the record. The released version had that too.

| option | verdict |
|---|---|
| the follower stores its last whole cursor, and goes back to it at the shipper's next boot | Needs a new ledger format, and any restart of the shipper would begin a refill again. |
| **after a loss, a node takes no cursor from an earlier boot** (fee1b5b) | The ledger's list of lost boots serves. A restored node ships its whole log again, as a wiped one does. What that costs at 3M objects was not measured. |

A restore that a peer noticed only after the other had been given its stream from an old cursor stayed open until [later](#holes-for-good).

## Two more, from a third reading

Both were in the released version's code, and each has a test that fails without its fix.

- A bad sector that takes record headers makes one hole of several records, and a repair of any one of them counted for all. The shortcut is gone: each
  hole costs one hurried scrub when a stream first meets it, mended or not.
- A change that only its first owner had, damaged after a restart and before it was shipped, became saved by the acknowledgement that passed the
  hole. Its device was told so, and no node could read it. Such a hole now makes the node replay the unsaved part of its log in the same turn, which drops the change
  and closes its links, so that the device offers it again.

## Making the simulator see it

Three readings had found five faults of this kind, and 300,000 seeds none. Two seeds in seven now ship from the disk, and their damage spans records
(95e03df). The first 100,000 found a sixth, once, in seed 48937. A job reads the log from the disk, while the scrub reads its newest part from memory. So the
job met a hole, the scrub found nothing to repair, the hole counted as mended, and a new owner never got the change. That came with the jobs (3f43b7b). A part in
which a job meets damage is now read again as the scrub would read it.

A fourth reading found two more. A replay drops the unsaved child of a change in a hole, but the ledger's mark of what is saved then moved past it, and the
next start indexed it. Its peers could ask for its parent for ever, and no node became ready. The first fix checked every change after a hole against its tree, and was wrong (seed 61397): it dropped saved changes too, a
lagging peer then got those from this very log, and so never sent them back. The ledger now remembers the records that were left out (baa8099). And two mended holes
that grow into one have no new end, so a hole's middle is noted too. That reading also showed that the simulator's change had weakened it: those seeds had lost their other
damage, and were the very ones that end with `verify`. Both are put right. In 1,500 seeds streams met 9 holes, none in an unsaved part.

A fifth reading found that a rebuild which is killed beyond a hole forgets it. The ledger is now written before the hole is passed.

## Holes for good

That left three cases known by reasoning. Each was then written as a test, and each failed on 0.3.0: a read that fails once and later succeeds, a left-out record that
is still shipped, and the late-noticed restore. The first two have one cause. The stream, the scrub and the replay each read the log for themselves, and could get different answers.

| option | verdict |
|---|---|
| read a hole again before calling it mended | One more read that can disagree with the others. |
| overwrite the hole, so that it stays unreadable | Destroys what may be the only copy, because of a bad cable. |
| refuse every read of it | The same until a peer answers, and devices could not read it meanwhile. |
| **streams and replays treat it as unreadable for ever; histories may read it, and the scrub copies any that does** (9cfa90d) | Needs ranges in the ledger, where there were three sample offsets. The copy comes from the node's own log if that can be read. |

A left-out record is simply a hole with nothing to mend, so the ledger no longer keeps two kinds of record, and a replay no longer runs twice. A ledger
with no holes is still written in the old format, so that nearly every node can go back. `verify` had its own shortcut for repaired holes, and now asks the ledger.

The simulator then got [a family of seeds for damaged logs](simulator.md), and found one more at once. A replay judged an unsaved change by the heads that it
gave. If the lost parent had forked from behind the heads, its child gave the same heads without it. That case had been thought of while writing the fix, and dismissed as needing a crafted change; two writers are enough.

It also found that a repair's copy is shipped although a rebuild does not index it. The peer that takes it never sends it back, and the node then skipped the third owner's log by
inheriting that peer's cursor. A log with holes no longer takes that shortcut. Asking where else a node ships what its index lacks gave one more, shown by a test: the copy of an unsaved change, whose giver then lost power.
A replay now leaves such a copy out.

A sixth reading found that a replay which is killed after it has taken the index past a hole forgot to doubt the records that follow. The released version had that too.

## The backstop

Owners now also compare digests (98269c1).

| option | verdict |
|---|---|
| compare at a common cut, under load | Owners show concurrent changes in different orders, and keep no snapshots, so there is no common instant. |
| on a mismatch, read the peer's log again from its start | No new logic. But neither side knows which is short, and both would stop voting on every space for as long as a refill takes. |
| **compare when quiet, with the devices' comparison, and fetch single trees** | A space that never pauses is never compared. |

A backstop hides the bugs that it mends, so the simulator fails any seed in which it finds something. For that to hold, a difference counts only after a round
with that peer. Its own tests drop `Ship`s on the way, which no real link does. An older node closes a link at a message that it does not know, so a follower shows that it knows
this one by listing its own log among those that it has read, which older nodes ignore.

## Giving up too soon

A seventh reading asked when a hole is given up as mended although its change was not found. Each case has a test in `holes.rs` that fails on 0.4.0, and in the first three
a node served without a saved change, with one disk damaged. No seed had shown any of them.

| case | cause | now |
|---|---|---|
| the peer that has the change answers after more than 3 s | An attempt that timed out counted as one that had failed, and the late answer was dropped. | A request lasts as long as its link, and only answers count. |
| each peer has one of two damaged forks, and they cannot reach each other | Each copy was tried alone. | One attempt asks every holder, and joins their copies. |
| a hole has more than 100,000 trees | Those beyond the list were left to the paced scrub. | The hurried scrub is made again. |
| no owner has the change | The repair gave up, but the peers' streams waited for ever at its child, so no node became ready. | The shipper then answers that it has nothing. That is safe only since giving up is. |
| the tree was unsaved, and a replay dropped it | It stayed listed as damaged until a restart. | A history that is gone counts as mended. |
| more trees fail than can be tried in 10 s | Attempts went to the first that were due, so the last never had one, and the hole stayed open. | Trees take turns. |
| a device edits a tree whose change no owner has | The peers passed over the edit and acknowledged it, so it was called saved with one copy. | A node takes no change to a tree whose repair has failed. The device turns to another owner, and gives it the history. |

The backstop had two of its own. An inquiry was made again only after two of the ways in which it can end early, and is now after all. And three that
were made again and again, with a peer that could not vote, kept out those with the other peer for good. The one that has waited longest now goes first.

A repair tries the node's own log at every attempt, even if the damage seems to last. Trying it once would save a read every few seconds, but a second attempt
means that no peer could help, and then a read that succeeds is the only way out.

## Wrong guess

That a repaired hole is harmless. A `Ping` that arrived before the repair is answered before the copy, so the shipper now drops its waiting
answers at every hole.

## A repaired change forgot its payload

Seed 36,978 of the runs that damage logs left a tablet asking one node for a payload for ever. That node had lost power before it fetched the payload, and the change's
record was then damaged and repaired. Both the search for missing payloads and their scrub read the log for changes, and passed over a repair's copies. So the node
was a copy short for good, and reported none missing. Earlier runs of 40,000 seeds had not met it. Copies now count, and the search goes back to them after each repair.

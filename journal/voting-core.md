# One pure core for voting, and the waits that it ended

**Problem.** 0.6.0 called a change saved that one lost disk then took, and two sound owners stopped saving in three ways. The rules lay in seven files of `Peers`,
among latency tuning. The model checker explored a copy of them, and only for safety.

## Answering from the store

A starting node indexes on any acknowledgement, to bound its memory. A recall read that index.

| option | verdict |
|---|---|
| test `is_whole` in the recall | Mends one caller. Going through the others found two more: a starting node gave unsaved changes to a new owner, which takes them as saved; and verdicts and sessions could outlast a seal that set their node reading again. |
| index only what is saved, also while starting | A refill beside a starting peer would keep the whole history in memory. |
| hide the store from all but the log | Fifty uses are for placing, copying and scrubbing, and none of those is an answer. |
| **guard the way out** | Verdicts from the store need a `Clearance`, and the feed gets the store only by one. It borrows `Peers`, so it cannot be kept. |

100,000 seeds had missed it for three reasons. The check of "saved" counted two copies, and there were two: on the starter and on the third owner. The loss needed five faults in order. And a device
recalls only if that is shorter than offering again, which the seeds' small writes seldom were. Seeds now deal that order with long writes, and check that every holder of a note has each saved change.
Looking at a starting node's index had also counted as "saved", which would have raised a false alarm had a seed ever got that far.

## The core

| option | verdict |
|---|---|
| the old `Pledging` and `Votes`, behind a trait | They hold stamps, serials and every last message, so hardly two states are equal. Not built. |
| **one small state machine for each pair of co-owners, fed with events** | It keeps only what it needs of a word. Stamps and echoes stay in the node, in `words.rs`, and come in as "this answers that". |
| flags for flaws inside the core | Each flaw misleads or overrules the pact from outside instead, so the shipped code has none. |

The first model let everybody restart and pledge, and no scope had ended at 2 million states. Scopes now limit who restarts and on whom notes are kept. One cut was in the core:
it used to note every read of a third owner, pledged or not. Without that, `Partners` fell from 422,000 states to 47,000.

| scope | states | CPU, on a busy machine |
|---|---|---|
| `Partners` | 160,000 | 5 s |
| `Rivals` | 232,000 | 7 s |
| `LateMessages` | 455,000 | 12 s |
| `Payload` | 151,000 | 4 s |
| `FullDisk` | 723,000 | 26 s |
| `NewOwner` | 1,618,000 | 39 s |
| `DeadOwnerReplaced` | 59,000 | 2 s |

The whole test of the old model took 58 s of CPU, and this one takes over twice that. Progress is checked from each state by letting the live nodes do all that they can, until they can save or nothing changes.

## A partner whose disk is full

A pledge ends only once both partners have read the third, so that a payload which the third's records need has two copies. A full disk can read nobody.

| attempt | what the checker found |
|---|---|
| withdraw if the partner has read the third, and the third has its payloads | It stalled in 6 steps: a node that had been excused never said that it had read after all. |
| the same, with that mended | A saved payload with one copy, in 13 steps. The partner's read came before a late `Held` from the excused node's earlier boot. `EarlierReadExcuses` is this. |
| **ask the third first, and then have the partner read** | It holds. The third's link with this boot has ended those with earlier ones. |

Writing down "two owners get their notes beside a dead one" showed a fourth wait: if the third came back for one partner and then died, the withdrawn pledge was never given again.

## New co-owners beside a dead node

The minute before a pledge began again at each stage of a change of map. It now runs on, and a node that already leaves an owner out pledges to new co-owners at once.
With a crash at every 20 ms of adding a node, none of 200 runs waited.

A wrong guess: that they should pledge before the seal, to close the window entirely. But a start before the seal skips the new pairs, since it cannot have vouched for anything there, so it would not learn of a note.
Asking would make it wait for a new node that may never start.

## Reads that go wrong, and payloads that are gone

Reading again inside the log's own reader would have covered every caller in three lines. But a sector that fails can take seconds for each try, on the saving thread. So only a start does that, and a running node has jobs look again.
Two seconds of looking made existing tests miss their limits for mending, so it is one. Opening had also copied the log's end into memory unchecked, and written it back.

Payloads that every holder denies filled the list of those being fetched. A larger list only moves the limit. Giving up in batches of 1,024 would take 35 s for each. On a shelf, 5,000 take under a minute.

## What the model leaves out

A second change, and so anything about order within a log. Time. Two late messages at once. Stamps and echoes. Salvage, spaces that come as copies, and `--accept-loss`. Pledges among the new owners, and two changes of owners in a row.
The stages of a change of map are a stand-in, and only the pacts in them are the node's code. No scope affords the three rewinds that `PledgedOwnerFirmsSeal` needs, so its steps are written out.

It also leaves out giving up a payload that nobody has, which hides one case. If both partners lose their disks in turn while the cut-off third has an unsaved record without its payload, that change is later saved without it.
The device still has the payload, so the cure is to ask it when it offers the change again. That is not built.

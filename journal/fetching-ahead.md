# Fetching an object ahead of the feed

## The problem

A `fetch` waited until its object's whole type had passed a barrier. In [the baseline](coming-back-in-0.8.0.md) that took 4 s after a short tunnel, and up to 240 s after a night.
The object itself is a few hundred bytes, and one round trip away.

## Options

| option | what stands against it |
|---|---|
| Return the node's value, and store nothing | The next `get` shows the old version, and an edit is made on old heads |
| Move the object's heads in the index | The round's goal is older than the answer. Its frames overwrite heads, so they would take the object back, and the type's digest would differ at the goal |
| Hold content beyond the known heads | "Present" means that the two are equal, in the store's counts and in every reader |
| A second overlay beside the outbox | It needs all that the outbox has for a saved change: reads, digests, edits on top, finding out what later heads cover, restores |
| **Put the answer in the outbox, as saved changes** | chosen |

## How it works

While the device is behind, `fetch` and `pin` send `LookUp` with the object's held heads. The node passes a barrier of its own, checks the device's role, and answers ahead of all streams:
the type, its heads of the tree, and the changes that the device lacks. The device checks them, fetches their large payloads, and puts them in the outbox in one commit.
The call's ordinary barrier runs beside all that. So an answer can be dropped at any point, which costs only time.

## Why the device never moves backwards

What an app sees of an object is the index's heads with the outbox laid over them. The claim is that the set of saved changes which those cover only grows.

1. **The index is not touched.** Known heads, cursors, the goal and the digests that are compared with a node's all go on as if nobody had asked.
2. **Storing an answer only adds.** Its changes are saved, since a node's index has no others. Each is checked like any content: signature, author, parents held or earlier in the answer, payload on the disk. The type of a new tree comes from its root.
3. **They leave only once the index covers them,** by the rule for the device's own saved changes. So older heads from the round change nothing that is shown.
4. **No head is shown beside its descendant.** That needs to know which queued changes the index covers.
   When the answer is stored, every known head must be held, queued or in the answer, so the parents tell. If one is not, the index has passed the answer or the cluster was restored, and the answer is dropped.
   Later heads are either queued changes, or the device [asks where they lie](what-new-heads-cover.md), as for its own.
5. **A kill takes nothing back.** The commit goes to the system before it can be read. Each record says in itself that it was fetched, so it is saved after a restart too, with no second record that could be lost.
   A power cut can take back the last second, as of all received data. An edit on top is a later commit, so it is never durable without them.
6. **No refusal takes them out.** A refusal moves a change with all that follows it. So an answer waits while it has, or follows, a change that is unsaved here, and is dropped if its tree has refused changes.
   Fetched changes are numbered among the local writes, which keeps parents first both ways.

After a restore the cluster may have lost them. The device offers one again if the index has not been seen to cover it by a barrier of a later subscription. If that is refused, the change is dropped and not listed, since it is no write of this device.

The first version offered them like the device's own saved changes: whenever it had caught up on a new subscription and they were still queued. A review asked what becomes of a reader's. That showed a fault with no restore at all.
The next node first finishes the old round, so the device had caught up, offered changes that were not lost, and depended on the verdict for its heads.

## Why the call may return

The look-up was sent after the call, and the node's barrier began after it came. So the answer's heads cover all that was saved before the call. The object has passed only once
each of those heads is held or queued, in a commit that has succeeded. The device checks that itself, so an answer that is cut short, or comes in parts from two orders, cannot pass.

## What it means for a `sync`

A fetched change can be a part of a batch. So a `sync` ends only with none in the outbox, which can cost it one more round. While a `sync` has paused the feed, no answer is stored that goes beyond the index, so fetches cannot starve it. [That is narrower](bugs/fetch-waits-for-other-objects.md) than it was at first.

## Traps

- The HTTP API waited for all types by fetching an id that no object has. A look-up answers that in a round trip, so an id prefix would have been called unknown too early. A barrier now names its object, or none.
- Seeds seldom fetched while they were behind. Half of their fetches now follow a cut.

## Limits

Large payloads share the link with the round, and wait while the session does.

## Pins at a return

A pinned object of a skipped type came last of all: after every type's heads, and then by a pull. A return now looks its pins up, once it has lasted 0.1 s and four round trips.
In the simulator's story of a backlog of 12 s, both pins are current within 1 s.

There can be 65,536 pins, and a look-up each would cost a crowd's nodes more than the catch-up. So it stops at 256, in order of id, and the rest come with the feed.
One message that asks which of many trees have moved would lift that limit. It was not built.

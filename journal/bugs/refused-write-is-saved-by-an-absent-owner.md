# A refused write is saved when the owner that had logged it returns

**Found by** a model checking a record of requests.

**Symptom.** An owner logged an edit and was cut off before it had shipped it. The device was revoked, and another owner refused the edit. The first owner came back, and everybody got the edit. Its author went on calling it refused.

**Cause.** Whatever is logged is finished, but a refusal rested on the logs of two owners. The guarantee lets such a write go either way. It does not let it go both.

**First fix.** In 0.8.0 a refusal waited for an absent owner that had [named the batch](../intents.md). That failed if the owner came back on an empty folder, so that the write was refused, and then got its old folder back.

**Fix.** The device [counts its offers](../refusals-in-doubt.md). A write that any owner may have logged is listed as in doubt, and is reported as saved if it turns up.

**Tests.** `refusals::…` in the simulator, and `its_author_learns_its_fate_if_that_owner_then_gets_its_old_folder_back` among them. Every run checks that no change whose refusal is final is on a node's disk.

## Why the nodes cannot know

If another owner has restarted meanwhile, no rule among the nodes can keep a refused write from being saved and keep the other promises. Owner C logs a write, while B is cut off. Then one of two things happens.

1. A crashes before the write reaches it, and C dies.
2. A logs the write, so it is saved, and others may have seen it. C dies, and A's disk is rolled back to just before the write.

From here both go alike. A starts, C starts on an empty folder, the author is revoked, the write is offered again, and last C's old folder is put back. A's disk is the same in both,
B has heard the same, and the old folder need not have recorded A's acknowledgement. So whatever the nodes do, they do in both:

| they | which breaks |
|---|---|
| never refuse the write | that its author's `sync` waits only until the owner is back. A lost disk may never return |
| refuse it, and drop it from the old folder | in the second history, that a saved change comes back if some disk can still read it |
| refuse it, and take it from the old folder | in the first, that it goes only one way |

The last loses nothing and hangs nothing, and the write was made and first offered while its author could write. So that is what happens.
`an_old_folder_brings_back_a_refused_write…` in `crates/node` plays both histories.

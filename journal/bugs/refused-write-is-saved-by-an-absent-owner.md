# A refused write is saved when the owner that had logged it returns

**Found by** a model checking a record of requests.

**Symptom.** An owner logged an edit and was cut off before it had shipped it. The device was revoked, and another owner refused the edit. The first owner came back, and everybody got the edit. Its author went on calling it refused.

**Cause.** Whatever is logged is finished, but a refusal rested on the logs of two owners. The guarantee lets such a write go either way. It does not let it go both.

**Fix.** An owner names each batch in the `Ping` of its round, so a second owner knows of all that it may have logged. A refusal takes one more round, which asks who has named the batch. If an absent owner has, the verdict is `Undecided`,
and the device offers the batch again later. That covers the limit on types too. [The design](../intents.md) has the options and the argument.

**Tests.** `refusals::…` in the simulator: with each witness, with a large payload, after both other owners have restarted or lost their disks, and after the absent one is replaced.

**Cost.** 8 bytes for each batch to each co-owner, and a round trip between owners for each refusal. A write that an owner had in hand when it went away, and that would now be refused, stays unsaved until that owner is back or replaced.
No answer could be right before then, since the others cannot tell whether it was logged.

## An old folder can still bring it back

A model testing the fix found this, and another showed it on real processes. If the absent owner comes back on an empty folder, the write is refused. If its old folder is put back after that, the write is saved
(`it_stays_refused_if_that_owner_then_gets_its_old_folder_back`, which is expected to fail).

If another owner has restarted meanwhile, no fix can end that and keep the other promises. Owner C logs a write, while B is cut off. Then one of two things happens.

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
The second history has two losses at once, so this gives up a promise within the assumptions for one beyond them.
`an_old_folder_brings_back_a_refused_write…` in `crates/node` plays both histories.

**A partial fix** could cover the runs in which neither co-owner has restarted, since those know that they have lost nothing. It was worked through, and not built, so those runs are an open bug and no exception to the guarantees.
The guarantees first excepted them too, until a review saw that the proof needs the restart.
A log only grows, so C would have to set its log apart, and its salvage, which exists to lose nothing, would have to leave changes out. C could also ship nothing until both co-owners had told it of the later boot,
though owners that start together come up by reading each other. A mistake in either would lose saved changes.

# Heads that change start again after each cut

**Found by** a review of [the fix for very many heads](very-many-heads-keep-devices-and-owners-out.md).

**Symptom.** An object's 2,000 heads take 26 s at 20 kbit/s. With a cut every 10 s and one new head each time, they had not come after 30 cuts.

**Cause.** Heads are one message, which went on after a cut only if it began with the same bytes. They are sorted, so a new one changes the message at a random place and moves all that follows.

| option | why not |
|---|---|
| send the heads in ranges | they must appear at one instant, so the device would need a second comparison within one tree |
| answer as of the instant of the first try | a comparison is about now, and the next connection may be to another owner |
| send them in the order of the log | an edit removes a head from the middle |
| **find the unchanged blocks of what the device has, as rsync does** | chosen: nothing above the fragments knows of it, and it serves every long frame |

**Fix.** A device names its two latest beginnings also by a weak sum for each block. The node finds those blocks in a frame with a rolling hash, and leaves them out. One strong hash covers all that is left out.

**Tests.** `many_heads::heads_that_are_longer_than_a_connection_lasts…` in `crates/replica`, now also with ten edits between cuts, and those of `crates/wire/src/fragments.rs`.

**Cost.** 5 bytes up for each block, at most 2.6 KB on a connection that follows a cut in the middle of a frame.

**Left.** An edit costs one block again: 512 bytes up to 4,000 heads, and a 256th of the heads beyond. If a connection carries less than that for the edits since the last one, the heads still do not arrive.
By that arithmetic, the link above takes about 30 edits between cuts at 4,000 heads, and one at 100,000. `a_very_long_bulk…` in `crates/wire` shows that, and is expected to fail.
Shorter blocks only move the limit: their sums go up the same link, so with the best length that connection would take two or three edits at 100,000 heads. Beyond that the two ends would have to narrow each edit down in several round trips, or keep what they have agreed on across connections and owners.

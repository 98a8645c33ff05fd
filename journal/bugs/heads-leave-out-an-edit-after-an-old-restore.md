# After a restore under 0.7.0 and an upgrade, a pinned object's heads leave out what it holds

**Found by** a review of the fix for [a stalled thin link](owner-restart-stalls-a-thin-link.md).

**Symptom.** A device held an edit that a restore under 0.7.0 had lost, and first came back after the upgrade. The object had been edited again, and its heads left out the held edit until the next pull.

**Cause.** A device [doubts the feed in a new era](heads-behind-held-content-after-a-restore.md#heads-that-come-by-the-feed). 0.7.0 began none after a restore, and a folder without a stored era was taken to have matched in era 0.

**Fix.** Joining stores era 0. A folder with none doubts the feed until its digests have matched once. That also covers a record that damage has taken.

**Cost.** The first catch-up after the upgrade is like one after a restore. The device asks about held objects whose heads come without their changes, and leaves a relay for an owner to do so. On a thin link that is cut every few seconds, [that can stall](owner-restart-stalls-a-thin-link.md).

| to lessen that | why not |
|---|---|
| Ask about fewer objects at a time | Tried on the thin link's test: with 64, the same 708 of 2,000 heads arrived, and with 16 only 177 |
| Doubt only on a fast link, or only for one session | It brings the wrong heads back on just those links, where they last longest |
| Have the node say that a cursor lies beyond its log | [That also follows a power cut](heads-behind-held-content-after-a-restore.md#heads-that-come-by-the-feed), and changes the protocol |

**Test.** `reads::heads::and_if_that_restore_was_before_an_upgrade` in `crates/replica`.

# Writes that wait for an absent owner were sent again and again

**Found by** the simulator, in two seeds of 100,000. A device that got nowhere moved 9 kB/s in one. In the other it moved 160 kB/s, since it was revoked, and each denial ended the pause.

**How it showed.** An owner went away with a demoted tablet's writes in hand, so the others [could not refuse them](../intents.md). The tablet sent all of them again every few seconds. A backlog of 512 kB took 6 MB a minute, for as long as that owner stayed away.

**Cause.** `Undecided` rested a batch as a missing parent does, and all resting batches go again together. That suits a wait which ends within 20 s. This one has no bound.

**Options.**

| option | why not, or why |
|---|---|
| Count the verdict as a failure, so that the device probes | Probing holds back the device's other writes, which can be saved if the cause is the limit on types |
| Put them with the uploads that are set aside | One try is under way there at a time. It could fall on a batch that follows another waiting one, and would never end |
| **Let them wait apart, and offer one after each pause** | Chosen. It goes in parts, which the node keeps, so a later try takes only its name |

**Fix.** `replica/src/outbox/offers/undecided.rs`. An undecided upload also stops being the try for the uploads that are set aside, which had left those waiting.

**Test.** `refusals::writes_that_wait_for_an_absent_owner_cost_little_traffic…` in the simulator, with many batches, one long one, and a row of edits.

**Cost.** Once the owner is back, the verdicts take one more round trip.

That was the fix of 0.8.0. Such a write is now [in doubt](../refusals-in-doubt.md) and waits for nothing, so that code and its tests have been replaced.

# A device that is granted again waits for minutes

**Found by** the simulator, seeds 7116 and 27550. **Fixed** for grants within 10 minutes.

**Symptom.** A tablet still said that it was revoked, 60 s after its new grant was saved.

**Cause.** It asked again after a quarter of the time for which it had been turned away. After four minutes that exceeds the 60 s in which digests are to agree.

**Options.** A revoked device may use 1 MB a day.

| longest pause | MB on the first day |
|---|---|
| a quarter of the time | 0.88 |
| 1/16, 1/32 or 1/64 of it, once that is over 30 s | 2.6, 4.6, 8.6 |
| 30 s for 15 minutes, then a quarter | 1.03 |
| 30 s for 10 minutes, then a quarter | under 1 |

**Fix.** The last. A later grant is still noticed late, which the guarantees now say. Ending that would take a node that tells the device, over a connection that costs less than an idle one does.

**Wrong turn.** The simulator's limit was first widened by that pause. That was taken back.

**Test.** `links::a_device_that_is_granted_again_within_10_minutes_is_soon_in_step_by_itself`.

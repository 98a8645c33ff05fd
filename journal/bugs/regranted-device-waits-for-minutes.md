# A device that is granted again waits for minutes

**Found by** the simulator, seeds 7116 and 27550. A model testing suspected bugs then showed the rest on real processes.

**Symptom.** A tablet still said that it was revoked, 60 s after its new grant was saved.

**Cause.** It asked again after a quarter of the time for which it had been turned away. After four minutes that exceeds the 60 s in which digests are to agree.

**Options.** A revoked device may use 1 MB a day.

| longest pause | MB on the first day |
|---|---|
| a quarter of the time | 0.88 |
| 1/16, 1/32 or 1/64 of it, once that is over 30 s | 2.6, 4.6, 8.6 |
| 30 s for 15 minutes, then a quarter | 1.03 |
| 30 s for 10 minutes, then a quarter | under 1 |

**Fix.** 0.9.0 took the last, so a later grant was noticed up to 30 minutes late. But the 60 s are the brief's, and the 1 MB was our own. The pause is now 45 s at most.

**Cost.** A device that is turned away uses 23.6 MB a day (30.0 with pauses of 30 s), and mostly keeps its connection. Nearly all of that is the heartbeats of a connection that each question wakes for 20 s. Keeping it hushed has not been tried. So the promise of 1 MB a day is given up, and its test allows 25 MB.

**Wrong turn.** The simulator's limit was first widened by that pause. That was taken back.

**Test.** `links::a_device_that_is_granted_again_within_10_minutes_is_soon_in_step_by_itself`, and `so_is_one_that_is_granted_again_after_hours`.

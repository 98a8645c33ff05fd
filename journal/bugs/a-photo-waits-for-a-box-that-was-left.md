# A photo waits for a box that the tablet has left

**Found by** seed 16200006 of `--bundles` at 1b9e8b6f.

**Symptom.** A tablet beside a stolen box stayed out of step for over a minute, with one photo pending, although it had twice been at an owner.

**Cause.** The box never answered the request for the payload. The tablet rightly left it, but the request stayed open, and no part is asked of two sources at once. So the photo waited until the connection's patience ran out.
That is 20 s and doubles each time, so the third such photo waited for 80 s, against the 45 s that a box may cost. By then the tablet could be back at the box, and the owner refused the request for want of a subscription.

**Fix.** A tablet that leaves a box cancels its fetches and begins them again at the new source. What has arrived is kept.
Capping the patience was the other option. A thin link needs it to grow, and the tablet would still wait for a source that it has given up.

**Test.** `lying_boxes::a_photo_that_a_box_keeps_back…` fails at its third photo without the fix. A first form with one photo passed without it, in 20 s against 13 s.

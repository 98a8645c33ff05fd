# The runner calls a preloaded head never written

**Found by** a run of CI on a busy machine.

**Symptom.** `every_event_works_beside_the_others` reported that a joining device had shown a head that was never written.

**Cause.** The workload's seed gives the preload, and the head was the 12th of that tree's 27 changes. The checker allowed such a head only if it was the sole one, so the device had shown more. That device writes while it joins, and a write on the part that it has makes a second head.
The report did not name the other heads, so that last step is inferred. An ancestor beside its descendant, which would be a fault of the product, would have given the same words.

A model reviewing the change then showed it on 0.9.0, in 7 of 7 runs with histories of 300 to 1,500 changes. All 301 such reports had the device's own write on an earlier place. It also saw 13 false steps backwards, such as from place 377 to a write on place 448.

**Fix.** A passing head may have one of the device's own writes beside it, if that does not follow it. So the ancestor is still reported, and the report now has all heads. The first form allowed any written heads, and the review found three wrong sets that it let pass.
During play, the checker still does not test that written heads are independent of each other. Only the final listing does.

**Test.** `a_joining_device_may_show_a_preloaded_head_beside_a_write…` in `crates/fleet/src/check/tests.rs`.

**Cost.** None to the product.

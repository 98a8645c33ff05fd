# The runner calls a preloaded head never written

**Found by** a run of CI on a busy machine.

**Symptom.** `every_event_works_beside_the_others` reported that a joining device had shown a head that was never written.

**Cause.** The workload's seed gives the preload, and the head was the 12th of that tree's 27 changes. The checker allowed such a head only if it was the sole one, so the device had shown more. That device writes while it joins, and a write on the part that it has makes a second head.
The report did not name the other heads, so that last step is inferred. An ancestor beside its descendant, which would be a fault of the product, would have given the same words.

**Fix.** A passing head may have others beside it if they were all written, and none follows it. So the ancestor is still reported, and the report now has all heads.

**Test.** `a_joining_device_may_show_a_preloaded_head_beside_a_write…` in `crates/fleet/src/check/tests.rs`.

**Cost.** None to the product.

# A put of a pending on-demand object pins it for good

**Found by** a review, on real processes with a round trip of 600 ms.

**Symptom.** A tablet put an object of an on-demand type while its earlier write still kept that, and another device's change was on its way. The object then stayed on the tablet, across restarts.

**Cause.** The put waited for the content through the app's `fetch`, which pins whatever only writes keep.

**Fix.** It uses the part of `fetch` that waits, without the pin.

**Cost.** If the earlier write is saved and the object dropped during that wait, the put fails with `type_not_selected`, as it would a moment later.

**Test.** `pending_puts/a_put_of_a_pending_object_pins_it_for_good`.

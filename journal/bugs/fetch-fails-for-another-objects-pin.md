# A fetch fails because another object's pin is unconfirmed

**Found by** a model testing the fix for [a repeated fetch](repeated-fetch-confirms-an-unconfirmed-pin.md), which had caused it.

**Symptom.** On a disk that failed every fsync, one new pin made `fetch` of every pinned object `unconfirmed`, although their pins were durable and they were present.

**Cause.** A space remembered only the commit of its latest pin, and not whose that was.

**Fix.** It lists the pins that may not be durable, each with its commit. That is one entry for each pin that shares an fsync.

**Test.** `a_fetch_does_not_wait_for_the_pin_of_another_object` in `crates/device`.

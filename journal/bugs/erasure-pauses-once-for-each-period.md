# Erasure paused once for each period

Fixed. A connected device kept bytes of an erased object in its metadata for over 120 s, where about 30 s are promised. Seed 24 found it, once a [stricter check](../changed-tests-0.9.0.md) had altered its course.

The device had 14 periods to store again. Each copy was followed by a round of zeros and a pause of 10 s, and the merge of the metadata came last.

That round now waits for the other copies, so one serves all. The round that zeroes an erased history still comes first. The test is `one_round_serves_all_types_that_are_stored_again` in `crates/store`.

# A box says that it is stale while it still serves

**Found by** [a test that failed by chance](../flaky-tests.md#a-status-that-was-ahead-of-the-box).

**Symptom.** For up to a second after its `--offline-limit`, a box's status said `stale` and also listed the types that it served. It did serve them.

**Cause.** The condition came from the clock, and the copy is closed only at the box's next turn.

**Fix.** The condition goes by whether the copy is open. The clock only says why it is closed.

**Cost.** None.

**Test.** `failing_boxes::a_box_says_that_it_is_stale_only_once_it_has_stopped_serving` in `crates/sim`.

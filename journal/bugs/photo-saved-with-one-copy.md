# After a change of map, a photo was called saved with one copy

**Found by** a model testing the voting rules on real processes.

**How it showed.** An owner was cut off just as it logged a photo's change. The owner with the second copy was removed meanwhile. The first came back and shipped the record, and the tablet was told "saved". One lost disk then took the photo.

**Cause.** Two owners held the payload when the change was logged, and nothing looked again. A repeat was answered `Saved` because its record was there, and the device took the feed's showing the change for a verdict.

**Fix.** A batch with large payloads is called saved only while two present owners hold them, for a repeat too. The device waits for that verdict, and keeps the bytes. See [the design](../payloads-and-saving.md), which also has the cost.

**Tests.** `payloads::verdicts::a_change_that_outlives_its_second_copy…` and `a_second_copy_does_not_count…`; the model's `RecordIsEnough`, `WordOutlivesLink` and `WordOutlivesOwners`.

**Why the simulator missed it.** It counted copies on any node, removed or not, and its faults were too short for a change of map to end beside an absent owner. It now counts owners at each verdict, and deals this sequence.

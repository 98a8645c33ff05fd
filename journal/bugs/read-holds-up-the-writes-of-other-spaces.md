# A read holds up the writes of other spaces

**Found by** a model reading its own fix.

**Symptom.** A list or query was made again for a write to any space, and its last pass held the app's writes in all of them.

**Cause.** The fix that shows batches whole had one gate, and one count of changes, for the whole device.

**Fix.** Each space has its own.

**Test.** `a_read_is_not_made_again_for_a_write_to_another_space`.

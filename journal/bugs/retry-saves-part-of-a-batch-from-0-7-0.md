# A retry saves the rest of a batch whose first change was discarded under 0.7.0

**Found by** a model testing the fix of retries.

**Cause.** 0.7.0 stored each refused change's number and its batch's last, but not the first. A discarded change that is numbered just before the rest may have been the batch's first, or a write of its own, and both leave the same bytes.

**First fix.** Such a batch counted as not whole, unless the discarded change ended another batch. 

But if damage takes the first change of such a batch, no number of it is left. The rest is then, byte for byte, a sound batch that follows a saved write.

**Fix.** No batch is retried without a stored length. That deletes the guessing by gaps and discards, and a table. Going by the batch before was considered: if its last number is just before this one's first, nothing is missing between them.
But a long write has two runs of numbers, and may have lost all of the first. And the oldest batch, which most of the rest follow, has none before it.

**Cost.** What 0.6.0 or 0.7.0 has refused stays refused. It can be read, and written again. 0.5.0 had no batches, so its writes are retried as before.

**Test.** `retrying::a_batch_that_lost_a_change_to_a_discard_under_0_7_0…` and `a_batch_of_0_7_0_whose_first_change_is_lost_to_damage…` in `crates/replica`.

# A retry saves the rest of a batch whose first change was discarded under 0.7.0

**Found by** a model testing the fix of retries.

**Cause.** 0.7.0 stored each refused change's number and its batch's last, but not the first. A discarded change that is numbered just before the rest may have been the batch's first, or a write of its own, and both leave the same bytes.

**Fix.** Such a batch counts as not whole, unless the discarded change ended another batch. A discard under 0.8.0 knows better, and stores that.

**Cost.** A sound batch just after a lone write that 0.7.0 discarded stays refused. It can be read, and written again.

**Left.** If damage takes the first change of such a batch, no number of it is left. The rest is then, byte for byte, a sound batch that follows a saved write, so only refusing every batch of 0.7.0 would help.

**Test.** `retrying::a_batch_that_lost_a_change_to_a_discard_under_0_7_0…` in `crates/replica`. `a_batch_of_0_7_0_whose_first_change_is_lost_to_damage…` is expected to fail.

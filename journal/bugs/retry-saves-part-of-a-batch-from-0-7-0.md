# A retry saves the rest of a batch whose first change was discarded under 0.7.0

**Found by** a model testing the fix of retries.

**Open.** 0.7.0 stored each refused change's number and its batch's last, but not the first. A discarded change that is numbered just before the rest may have been the batch's first, or a write of its own, and both leave the same bytes.
Treating it as the batch's would strand a sound batch for good after the usual "discard one, retry the rest". Refusals and discards under 0.8.0 record the batch's length.

**Test,** expected to fail: `retrying::a_batch_whose_first_change_went_under_0_7_0_stays_refused` in `crates/replica`.

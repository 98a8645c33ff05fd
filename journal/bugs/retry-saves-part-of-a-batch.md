# A retry saves a part of a batch

**Found by** models testing the device and an app, and the record of a load run.

**Symptom.** After a discard, or damage, a retry had the cluster save the rest of a batch.

**Cause.** A retry bound whatever was left as a new batch.

**Fix.** Each refused change is stored with its batch's length, and only a whole batch is retried. What follows one that stays is refused again. Lists of 0.7.0 have no lengths, so gaps in the numbers tell, and a discard marks one of the rest. If a change turns out to be saved, its mates stand alone.

**Options.** A mark for each discard would miss a record that damage has taken.

**Left.** If 0.7.0 discarded the first change of a batch, nothing shows that.

**Cost.** A long write that damage has left in doubt can be read, and no longer retried.

**Test.** `retrying::a_batch_that_has_lost_any_one_change…`.

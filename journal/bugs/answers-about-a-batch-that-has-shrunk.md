# A device takes answers about a batch that has since lost changes

**Found by** seeds 17491, 38155, 39553, 40386, 43594 and 46114 at 6018b555.

**Symptom.** The simulator saw an offer with a record that was cut short. A device had sent pieces from the middle of a record whose start no node had.

**Cause.** An erasure or an expiry takes changes out of a batch that is going up in parts. The rest keeps its last change, but has another `BatchName`, and the node starts it from nothing.
The device knew the answers only by that last change. So it went on from where the node had got with the old batch.

**Effect.** A slower upload. A node drops a piece that leaves a gap, and says where it is.

**Fix.** `take_gathered` passes over an answer that does not have the batch's present name.

**Test.** `batches::a_batch_that_loses_an_erased_change_half_way_up…`.

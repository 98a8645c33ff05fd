# A discarded write is saved after a block is lost

**Found by** a model testing the device, within an hour of the change that caused it.

**Symptom.** An edit was refused and discarded. One block of `meta` was then damaged in both copies, or once in a folder of 0.7.0 before its upgrade. The edit was back in the outbox, and was saved with no retry.

**Cause.** A lost block used to hide its range of keys in older runs, which lost unsaved writes. So it was made to hide none of the device's own keys, and a note of each discard was to stop those that came back. But that note is written just after the removal, and mostly lies in the same block.

**Fix.** The store tells whether a lost block may have had a later word on a key. An outbox record of which that is true goes to the refused list, where it can be read, retried or discarded. Neither hiding nor offering is right for every such record, and only the application knows which it is. The filter of the block's group clears nearly all keys that the block never had.

**Cost.** After such damage a few sound writes may need a retry, and all older ones do if the filter is lost too.

**A wrong guess.** The first draft also had a running device remove what came back, since its memory knows better. That did nothing: damage to `meta` has the outbox loaded again, so one rule serves both cases.

**Test.** `damage::no_lost_block_has_a_discarded_write_saved` in `crates/replica`.

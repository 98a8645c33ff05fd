# A part of a batch that is back after a restore confirms all of it

**Found by** a review, and then shown by a model testing the core.

**Symptom.** A writer missed the verdict on a photo and an edit. After a restore another device brought the edit back. The writer called the photo saved and dropped it, and no node had it.

**Cause.** The device took any shown change as proof of its whole batch, as it did a verdict on a child. That holds until a restore, after which devices bring back only the types that they keep.

**Fix.** A batch stays unsaved and whole until its own verdict. A saved child of an undecided batch is offered again after a pause.
Retiring just the shown change was the first idea. That dissolves the batch, and the rest would be saved one by one.

**Cost.** A batch whose verdict was lost is always offered again, even if the feed shows all of it.

**Test.** `damage::a_part_of_a_batch_that_is_back…` in `crates/replica`.

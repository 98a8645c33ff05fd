# A photo of a batch that was only partly marked as saved stays unsaved, and `sync` hangs

**Found by** CI, where a `sync` after an import of 10,000 files hung on a loaded machine. The cluster had the change and its payload. The device called it unsaved, and offered nothing.

**Cause.** A batch waits to be offered under the number of its last change. Marking a saved batch can stop half-way, as at a change whose parent has no verdict yet, and the batch then waits to be offered again.
When the first marked change left the outbox, the batch dissolved, and that number stood only for the last change. A large payload needs a verdict of its own, so one in the middle stayed until the next subscription.

**Fix.** When a batch dissolves, its changes that are still unsaved are offered again. One function does that for every way out of the outbox, and for a batch that damage has broken.
That last way never showed the bug, since it follows a fresh reading of the outbox, after which all is offered anyway.

**Wrong guesses.** A kill between two slices of marking, tried at 24 moments, did not show it. Nor did a first form of the test that lost only one verdict and had the device reconnect.
The hung process was not traced further, so it is the same symptom that the test shows, and only probably the same path.

**Test.** `uploads::a_photo_gets_its_verdict_although_its_batch_was_only_partly_marked_as_saved` and `damaged_batches::what_damage_leaves_of_a_batch…` in `crates/replica`.

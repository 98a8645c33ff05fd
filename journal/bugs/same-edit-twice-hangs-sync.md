# The same edit twice hangs `sync`

**Found by** a model testing the library.

**Symptom.** Two threads made the same edit of two steps within a millisecond, and `sync` then never returned.

**Cause.** Only the first step was looked for in the outbox. The second was queued under two numbers, of which one never left.

**Fix.** At first, once a step was found, those after it were looked for too. Now [no two writes share a change](batch-is-saved-without-an-edit-that-another-shares.md).

**Test.** `leases::two_batches_with_the_same_edits…`, and the two cases `syncing/same_edit_twice…` in `checks/bugs`.

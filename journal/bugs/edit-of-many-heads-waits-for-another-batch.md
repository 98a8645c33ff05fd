# An edit of many heads waited for another batch's photo

**Found by** a review of [an earlier fix](batch-is-saved-without-an-edit-that-another-shares.md).

**How it showed.** Two writes edited the same 300 shown heads within a millisecond. The first also had a photo for which the nodes had no room. The second, a small edit alone, was not saved either.

**Cause.** Both writes made the same joins, and the second left them out as already queued. That had been thought harmless, since a join changes no value. But it made the second edit follow from the first batch, and so share its waits and its refusal.

**Fix.** A join that an earlier write has made is signed again a millisecond later, by the code that does so for an edit.

**Test.** `many_heads::an_edit_of_300_heads_does_not_wait_for_a_batch…` in `crates/replica`.

**Cost.** Such a write has joins of its own, as it would a millisecond later.

# The workload runner reports pending trees as `wrong_content`

**Found by** a model testing overload.

**Symptom.** Runs that gave up on starved widenings reported 1,102,727 and 302,292 trees with wrong content. That would have broken "no partial tree". Those were exactly the numbers of trees that the devices rightly listed as pending.

**Cause.** The last reading gave a pending tree the fingerprint of a stub, and the checker compared that with the whole content.

**Fix.** A pending tree has no fingerprint. Its heads are still checked, and it is still reported, as `wrong_state`. Passing over every stub's fingerprint would have been shorter, but would also pass a tree that is called present and has no history.

**Test.** `a_pending_tree_has_no_wrong_content_but_its_heads_are_checked` and `a_tree_that_is_called_whole_and_has_no_history_is_caught`.

# A failed commit leaves content that no erasure finds

**Found by** seed 18468. **Fixed.**

**Symptom.** A device whose disk had been full kept an erased record until its next opening.

**Cause.** A commit writes content to its type's file first. This one also made the type, and failed. The next try gave the type another number, so nothing led to the first folder.

**Fix.** A commit that fails cuts off what it has written, and opening the store does so for commits that a crash has lost. That replaces the pass which each space made over its types whenever it was loaded after an erasure.

**Test.** `a_commit_that_fails_or_is_lost_leaves_no_content…` in the store's tests.

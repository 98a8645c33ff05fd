# A refused write goes back to the outbox

**Found by** a review.

**Symptom.** A write had been told refused. After a crash on a failing disk, or damage to both copies of one commit, it was offered again with no retry.

**Cause.** `wait_saved` told of a refusal before its fsync. And the write stayed in the commit log, where only the refusal's commit took it back.

**Fix.** A change counts as unsaved until its refusal is durable, in both copies. A flush follows, which drops the earlier commits.

**Cost.** One flush for each group of refusals. On a full disk it waits for room.

**Test.** `retrying::a_write_is_not_called_refused…` and `no_commit_that_is_damaged_in_both_copies…` in `crates/replica`.

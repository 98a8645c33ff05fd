# A saved batch stays half unsaved for good

**Found by** the simulator, before any release had it.

**Symptom.** Two of a batch's three edits stayed unsaved, although every node had them and kept saying so.

**Cause.** Two fixes met. Verdicts are stored, and a commit that failed on a full disk left only the last edit's. A batch is taken to be saved if its last change is, so new verdicts were no news.
And the feed no longer counts as proof for a batch, so nothing else settled the other two.

**Fix.** On loading, the last change's verdict counts for its whole batch.

**Cost.** None.

**Test.** `damage::a_batch_of_which_only_the_last_verdict…` in `crates/replica`.

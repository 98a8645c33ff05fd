# A repeated `cluster open` opens a space that was never listed

**Found by** a model testing the operator's tools.

**Symptom.** After a restore had been opened, a revoked tablet brought back a space that the backups lacked, which was closed. `open` was run again, as after a lost connection. It opened that space at once, and the tablet wrote.

**Cause.** If the kept list was of another closure, or there was none, `open` took its own first look for what the operator had seen.

**Fix.** Only what `cluster status` or an earlier `open` has shown counts, and only for the losses of that moment. So `open` also refuses once after a further loss in spaces that were listed, which may have undone the operator's revocations.
Its own look counts only in a folder that has never listed anything, since 0.7.0's manual goes straight to `open`, and never for what a device or a former node has brought back.

At first that held only after a complete list, since losses are told one by one. A model testing the fix made its list while a node was down. A second loss of one node now counts after any list.

**Cost.** From the second restore on, a script has to run `cluster status` before `cluster open`. One that repeats `open` until it succeeds has still checked nothing.

**Test.** `restoring::a_space_that_comes_back_after_the_operator_has_looked…` and `a_second_restore_is_not_opened…` in `crates/cli`.

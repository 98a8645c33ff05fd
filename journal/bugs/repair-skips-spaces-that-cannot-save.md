# `cluster repair` skips the spaces that cannot save, and succeeds

**Found by** a model reading the code.

**Symptom.** With two of a space's owners down or full, the timer exited with 0. What the space's own admin had revoked was not in the journal.

**Cause.** The comparison left such spaces to `cluster status`, which shares its code and counts them anyway.

**Fix.** `repair` names them and fails. So it does if two owners are unheard, and may have spaces that nobody has shown. It first waits for up to 10 s, since a space also stops at the fence of a change of map.

**Cost.** Beside such a space, the removal of dead nodes begins 10 s later.

**Test.** `journal::a_repair_that_cannot_compare_a_space_fails` in `crates/cli`.

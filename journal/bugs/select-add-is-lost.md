# One of two `select --add` is lost

**Found by** a model testing the commands.

**Symptom.** Both exited 0, and one type was not selected, in 41 of 90 rounds.

**Cause.** Each read the selection, changed it and wrote it.

**Fix.** `select` and `leave` take turns by a lock. If a full disk has no room for the lock's file they go on without, since narrowing is the way out.

**Test.** `meanwhile::types_that_are_added_at_once_are_all_selected`.

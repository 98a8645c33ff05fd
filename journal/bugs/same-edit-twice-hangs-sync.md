# The same edit twice hangs `sync`

**Found by** a model testing the library.

**Symptom.** Two threads made the same edit of two steps within a millisecond, and `sync` then never returned.

**Cause.** Only the first step was looked for in the outbox. The second was queued under two numbers, of which one never left.

**Fix.** Once a step is found, those after it are looked for too.

**Test.** `leases::the_same_two_step_edit…`.

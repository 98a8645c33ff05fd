# A quarantined log keeps erased objects

**Found by** a model reading the code. **Open.**

**Symptom.** A node that shows `keeps a damaged log` still has an object in that log after its erasure.

**Cause.** No deletion reaches such a log, which is deleted whole. That is usually soon after the refill. But it is kept for as long as it may have the only copy of a saved change, as when two owners have lost that change's parent.

**Not tried.** Zeros over the record would not do, since parity would bring it back, and a pack's blocks hold many records. The way is to write the records that are still wanted to a new quarantined log, and delete the old one.
That rewrites a last copy on a disk that is known to damage files, so it needs the crash tests that quarantining has.

**Test.** `another_object_that_is_erased_leaves_such_a_log` is expected to fail.

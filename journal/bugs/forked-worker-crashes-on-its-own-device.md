# A forked worker crashes on its own device

**Found by** a model testing the clients.

**Symptom.** A worker that was forked while the parent's threads waited in `events` opened a folder of its own, and died of SIGSEGV.

**Cause.** `parking_lot` keeps all waiting threads in one table for the process, and the child's copy pointed into stacks that were gone.

**Fix.** The device uses the system's locks. Its own is kept fair by a second mutex, which the next thread holds while it waits.

**Test.** None in the project: forking a test with threads needs `unsafe`. The crate no longer depends on `parking_lot`.

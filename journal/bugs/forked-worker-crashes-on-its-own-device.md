# A forked worker crashes on its own device

**Found by** a model testing the clients.

**Symptom.** A worker that was forked while the parent's threads waited in `events` opened a folder of its own, and died of SIGSEGV.

**Cause.** `parking_lot` keeps all waiting threads in one table for the process, and the child's copy pointed into stacks that were gone.

**Fix.** The device uses the system's locks. Its own is kept fair by a second mutex, which the next thread holds while it waits.

**Test.** `test_a_fork_can_use_a_device_of_its_own…` in `bindings/python/tests/test_forks.py`. It is a race, and crashes with 0.7.0.

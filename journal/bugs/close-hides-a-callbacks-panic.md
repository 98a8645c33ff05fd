# `close` hides a callback's panic

**Found by** a test that failed once on a loaded machine.

**Symptom.** `close` returned `Ok` although an app's callback had panicked.

**Cause.** The panic was recorded as the way to stop, and only the first way counts. The test called `close` while the panic was still unwinding.

**Fix.** The panic is recorded by itself.

**Test.** `lifecycle::closing_tells_of_a_callbacks_panic_that_comes_after_it_began` in `crates/device`.

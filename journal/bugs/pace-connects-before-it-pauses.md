# `instep pace paused` connects before it pauses

**Found by** a model tracing [a test that failed by chance](../flaky-tests.md#an-expected-failure-that-passed).

**Symptom.** On a busy machine, a device received changes during the command that paused it.

**Cause.** The command opened the device offline, but any request that is no `GET` takes it online. So the device dialled at its old pace, just before the new one was set.

**Fix.** The request says that it needs no cluster, as those of `table` and `query` do.

**Cost.** None.

**Test.** `apps::the_command_that_sets_the_pace_receives_nothing` in `crates/cli`.

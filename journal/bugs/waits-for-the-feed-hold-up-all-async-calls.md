# Waits for the feed hold up all async calls

**Found by** a model testing asyncio as an app's author, before 0.11.0. **Fixed.**

**Symptom.** With 40 calls of `next_changed` waiting, no other async call in the process ever returned.

**Cause.** Its reads can be long, so all of it ran on the pool of 32 threads, and kept its thread while it waited. The test had one such wait, which began only after the write that it should not hold up.

**Fix.** It waits on the thread of all waits, and gives only its reads to the pool, as a live query does.

**Tests.** `test_waits_hold_up_no_write_and_end_when_cancelled_or_shut_down`, now with 100 of them.

# A cancelled write overwrites a later one

**Found by** a model testing asyncio and Node.js as an app's author, before 0.11.0. **Fixed.**

**Symptom.** An editor cancels its last autosave and writes the newer text. The object ends with the older text, and shows no conflict. With a draft of 500 kB that happened 38 times of 40 in Python, and 5 of 60 in Node.js.

**Cause.** Cancelling drops a call at its next wait, and a write has none before its commit. So it went on, on its own thread, and committed on top of the later write.

**Fix.** A commit asks under the device's lock whether its call is still wanted. Whatever the app calls after cancelling needs that lock too, so it comes later. A query looks at the same mark, and no longer runs for up to 10 s after it is cancelled. Making later calls wait for cancelled ones was not chosen: each language would need its own list, and blocking calls would bypass it.

**Tests.** `a_cancelled_write_does_not_overwrite_a_later_one` and `a_query_stops_when_its_call_is_cancelled`.

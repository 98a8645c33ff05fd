# A fetch on a thrifty device does not send its object's photo

**Found by** a model testing real processes, before any release had paces. **Fixed.**

**Symptom.** The status said that a photo waited for a sync or a fetch. After a `fetch` it was still unsaved, so the only way to send one urgent photo was to send them all.

**Cause.** Only downloads knew which objects a `fetch` had named, and a `fetch` of a present object told the replica nothing.

**Fix.** A `fetch` releases the batches that its object has in the outbox then, and those that they follow. It does not wait for them. After a restart they are held again.

**Test.** `paces::a_fetch_sends_its_objects_payloads…` in the simulator, and `apps::a_fetch_on_a_thrifty_tablet…` in the command line's tests.

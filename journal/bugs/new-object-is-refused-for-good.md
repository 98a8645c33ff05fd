# A device that has not heard of a rule has its new objects refused for good

**Found by** a model that read the manual's exceptions.

**Symptom.** A sensor wrote before its first sync, or slept through a new rule. A reading that was a second old was refused as expired, and again at each retry.

**Cause.** It put the object in the period from before the rule, which had been cut off. The period is in the id, and a retry offered the same id.

**Fix.** A retry first signs such an object again in the period of its creation, with its edits, payloads and key. `NewObject` in `crates/rules` says which: one that is too young to have been saved and expired, or that no node can have logged. So an old copy of a folder brings nothing back.

**What the first fix got wrong,** as a model testing it found: old copies did, in three ways. It judged an object's age by today's `keep`, where a shorter one had expired it. It believed a stored final refusal, though another copy had renewed the object since. And it looked for such a renewal only if the write had a key. The cases are in `renewals`.

| not chosen | why |
|---|---|
| cutoffs that spare the first period | replicas of 0.9.0 would disagree on what is dead |
| failing writes until the first sync | a write must work offline, and that does nothing for a device that has slept |
| signing again without being asked | the app holds the old id, and would never hear that it is void |

**Cost.** The object gets a new id, and its large payloads are copied once. It still takes a retry.

**A clock that is far behind.** Such an object's time proves nothing, so it was renewed only by the opening that had seen it refused, and never if it had a key. The refusal now stores the latest time that an admin has signed. Every renewal by any copy of the folder is in a later period, so none can have expired before a cutoff passes that time. A key is no reason to refuse, since it is free again once its object has expired.

**Left, since nothing can tell.** The device restarts between the write and its refusal, or a cutoff passes that time before a retry after a restart. Take a copy of its folder just then, let the original save the object, let that expire, and start the copy. Its disk and all that it hears are the same as in the first story, since an expired period leaves no trace. There a renewal would bring back what has expired, or was erased. The object stays listed, with its payload. So does one whose key has an expired time in it.

That argument does not cover a device that was first enrolled after the cutoff, less than `keep` ago: no copy of it can have saved anything earlier. Its grant's place in the membership could stand in for the stored time. That is not built. A restore signs lost grants and cutoffs again, in another order, so an old copy could then renew what has expired or was erased. And it would do nothing for older devices.

**Tests.** `retention::a_retry_renews_the_object…` in the simulator, where the one after it is expected to fail; `retention::a_retry_saves_the_new_objects…` in `crates/cli`, and the two cases `…is_refused_for_good`.

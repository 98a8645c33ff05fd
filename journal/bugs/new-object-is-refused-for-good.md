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

**A clock that is far behind.** Such an object's time proves nothing, so it was renewed only by the opening that had seen it refused, and never if it had a key. In 0.10.0 the refusal stored the latest time that an admin has signed. Every renewal by any copy of the folder is in a later period, so none can have expired before a cutoff passes that time. A key is no reason to refuse, since it is free again once its object has expired.

**What nothing can tell.** The device restarts between the write and its refusal. Take a copy of its folder just then, let the original save the object, let that expire, and start the copy. Its disk and all that it hears are the same as in the first story, since an expired period leaves no trace. There a renewal would bring back what has expired, or was erased.

**So in 0.11.0 the app says it.** `retry_refused_as_new` renews every new object that is refused as expired. The advice had been to copy the work to a new object by hand, which is the same renewal without its edits, payloads and key.
It takes the whole list, as a retry does, since the app can discard first. The stored time is deleted with it: it covered only a restart between the refusal and the retry, for about one `keep`.
We had also thought of going by the place of the device's grant in the membership. A restore signs lost grants and cutoffs again in another order, so that was unsound.

**Tests.** `retention::a_retry_renews_the_object…` and the one after it in the simulator; `retention::a_retry_saves_the_new_objects…` in `crates/cli`, and the two cases `…is_refused_for_good`.

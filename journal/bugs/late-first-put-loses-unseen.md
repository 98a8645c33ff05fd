# A saved put has no effect, and there is no conflict

**Found by** a model that read the manual's exceptions, and one testing writes.

**Symptom.** A tablet selected a type and put a row at once, or put it offline without ever having had the object. The put was saved, and the value stayed an older one.

**Cause.** A put took a pending object for a new one, and started it again. All first puts are replayed first, and all counted as seen by every later change.

**Fix.** A put of a pending object fails with `not_held`, unless the device is offline, holds an older version, and the row differs from that. A live, connected device first waits up to 5 s for the object.
A first put's plain value now counts as seen only by a change that follows it, or follows a put of the same value in that field. See [the rules](../puts-and-conflicts.md).

**What the first fix got wrong,** as a model testing it found: it failed every put of a pending object, at once. An object is pending whenever a photo of it is on its way. So 14 of 300 puts failed on a live device, and an offline one could not put a new row at all.
The second took every changed row, and so dropped a field that such a row had changed back. A connected device can fetch, so it fails again. Going by `connected` for that refused puts for some seconds after the network had gone, so the device asks a node.
The third asked only if it was connected, and so took a device that was still dialling for offline: a model testing the clients lost a field in 9 of 9 runs. Now the node is always asked.
An offline one is behind like any other, and [that has no fix](../puts-and-conflicts.md).

**Cost.** A thrifty device has to fetch a pending object before a put. One such row fails its whole batch. On a dead network, a put of a pending object can take 5 s. Some old objects show a conflict that was hidden.

**Tests.** `names::promises` in `crates/sim`; `puts::a_pending_object…` in `crates/cli`.

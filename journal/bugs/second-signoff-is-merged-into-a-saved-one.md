# A second sign-off is merged into a saved one

**Found by** a model testing real processes, before any release had rights by type.

**Symptom.** Two devices that may only create sign-offs put one name at the same moment. On three healthy nodes both puts were saved in 5 of 100 tries, and the value was a merge of the two.
In the simulator the second can come at any later time: an owner logs one put and is cut off, the other two save another, and the first turns up when that owner returns.

Both stay in the history, and the list of conflicts shows the fields in which they differ. A put that is first offered after the name was saved is always refused, so no device can do this at will.

**Cause.** Intake asks whether its own log knows the tree. The quorum check before that brings all that is saved, but not what another owner has only logged. And a logged change is never taken back.

**Fix.** An owner [claims the name](../claims-to-names.md) before its quorum check, and logs the put only if that check shows no rival.

**Tests.** `rights::…` in the simulator's scenarios, the seeds that race for names, and the model `claims`.
The test that was expected to fail had the second put saved while the first one's owner was away. No sound rule can allow that, since the first cannot be taken back. It now requires that the second waits, and is refused.

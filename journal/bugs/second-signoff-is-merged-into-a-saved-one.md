# A second sign-off is merged into a saved one

**Found by** a model testing real processes, before any release had rights by type. **Open.**

**Symptom.** Two devices that may only create sign-offs put one name at the same moment. On three healthy nodes both puts were saved in 5 of 100 tries, and the value was a merge of the two.
In the simulator the second can come at any later time: an owner logs one put and is cut off, the other two save another, and the first turns up when that owner returns.

Both stay in the history, and the list of conflicts shows the fields in which they differ. A put that is first offered after the name was saved is always refused, so no device can do this at will.

**Cause.** Intake asks whether its own log knows the tree. The quorum check before that brings all that is saved, but not what another owner has only logged. And a logged change is never taken back.

| option | why not |
|---|---|
| reserve the name on two owners before logging | it closes the gap, but is a consensus for each name, with a recovery for an owner that dies holding one |
| let only one first change count | the history does not show which was saved first, so the late one could still win |
| refuse names in create-only types | a sign-off under its work order's number is the obvious use |

**Workaround.** Give the sign-off no name, or put the device's id in it.

**Test.** `rights::a_first_put_that_only_an_absent_owner_has_logged…` in the simulator's scenarios is expected to fail.

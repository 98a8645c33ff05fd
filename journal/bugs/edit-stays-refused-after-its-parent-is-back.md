# A skipped object's edit stays refused although its lost parent is back

**Found by** a model testing restores.

**Symptom.** A restore lost the parent of an edit, which was refused after 20 s. Another device brought the parent back under a later edit. The first device was in step, and never offered its edit again. If the other device had brought back the edit itself, it was still called refused.

**Cause.** Without the content, a device saw a parent return only as a head. It asked the node about each refused change once, and never about parents.

**Fix.** Whenever such an object's heads move, the device [asks](../what-new-heads-cover.md) about the lost parents too. If the node has one, the edits are offered again, and get their verdicts.

**Cost.** A round trip for each move of an object with such an edit. The device does not know which parent of a batch was lost, so one that never was can cause an offer in vain. Each does so once after an opening.

**Test.** `reads::heads::an_edit_of_a_skipped_object_is_saved_once…` in `crates/replica`.

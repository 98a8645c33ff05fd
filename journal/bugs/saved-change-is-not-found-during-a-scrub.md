# A saved change is "not found" while the scrub runs

**Found by** a model testing the clients.

**Symptom.** A device had lost a run of `roots`. For under a second after opening, the payload and the `/saved` of a saved change gave `not_found`, if its object had an unsaved edit. As a parent of an edit it was `invalid`.

**Cause.** Such an object's state comes from memory. The scrub had dropped its entry, but memory hears of that only when the scrub ends, so the object still counted as present.

**Fix.** A change is denied only if memory's view was made from the content that is stored now. Otherwise it is `not_held`.

**Wrong guesses.** The first test had one object, whose scrub ends in one step, and passed without the fix. The first fix asked whether entries are in doubt, which leaves out a history that is dropped for its own damage.

**Test.** `lacking::a_saved_change_under_an_unsaved_edit…` in `crates/replica`.

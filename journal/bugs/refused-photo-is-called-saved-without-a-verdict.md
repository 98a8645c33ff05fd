# A refused photo that turns up is called saved without a verdict

**Found by** a model reading the code.

**Symptom.** A change with a large payload was on the refused list, and a node showed it after all. The device reported it as saved, and freed its own copy of the bytes if the type was not selected.

**Cause.** A node can show a change whose payload has one copy, so the outbox waits for a verdict. The refused list did not: being shown was enough there, and for `wait_saved` too.

**Fix.** A photo or a batch that turns up goes back to the outbox, once, and is saved on a verdict like any other. `wait_saved` goes by the heads only for a change that was discarded.

**Tests.** `refusals::a_photo_that_turns_up_is_called_saved_only_on_a_verdict`, and `a_batch_that_an_absent_owner_has_logged_from_parts…`.

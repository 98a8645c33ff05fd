# A device that is dropped during a wipe keeps its folder locked

**Found by** a model testing the clients, from reading the code.

**Symptom.** An app dropped its last handle while an erased object was being wiped from the SQL tables. Opening the folder again gave `locked` until the wipe had ended. `close` was not affected.

**Cause.** The wiping thread held a handle like the app's, so it kept the device open.

**Fix.** Only the app's handles count. Dropping the last one closes the device as `close` does, which ends the wipe.

**Cost.** None.

**Test.** `dropping_the_last_handle_unlocks_the_folder_during_a_wipe`.

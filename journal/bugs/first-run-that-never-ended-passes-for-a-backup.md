# A backup whose first run never ended passes for a whole one

**Found by** a model reading the code.

**Symptom.** A first run was killed after a commit, or could not take one of the spaces. A restore from that folder exited with 0, without much of the space or without all of it.

**Cause.** The catalog has a cut for each space, and a cut does not say whether it was ever the end.

**Fix.** Before a run commits anything, it lists the spaces that are new to it in `first-runs`. It strikes each off once it has reached its end. If that takes a later run, the two times stay, for the sake of `--until`.
A restore fails and names such a space, unless another source has it. `verify` has a note for it.

A field in the catalog would have changed its format. An open "fresh start" there cannot be told from a later full run, which leaves the earlier ones whole.

**Cost.** Two more writes in a run that meets a new space. A first run by 0.9.0 leaves no such file.

**Test.** `backups::a_restore_fails_for_a_space_whose_first_run…` in `crates/cli`, and `under_way::a_first_run_that_is_killed…` in the simulator.

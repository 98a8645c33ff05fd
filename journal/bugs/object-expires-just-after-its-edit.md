# An object expires just after its edit was saved

**Found by** a model testing deletions on real processes. **Fixed.**

**Symptom.** Edits were confirmed during a run of `cluster expire`, which deleted their objects up to 20 s later.

**Cause.** The command looked at a space once, and then signed type after type. Nothing kept edits out in between. Its calls also kept waiting for a silent node.

**Fix.** It [seals](../late-cutoffs.md) a type's due periods, looks again at all three owners, and cuts off only what is still due. A cutoff that a restore has lost comes back only if the owner knows that its periods have not been written to since. It avoids nodes that its survey found silent.

**Test.** `retention::a_write_to_a_sealed_period…` in the node, `late_cutoffs::the_next_run_ends_the_seal…` in the CLI, and the case `object_expires_just_after_its_edit_was_saved`.
That case demands that nothing expires beside its paused node, and then plays the race over a long link. `returning_cutoff_deletes_an_object…` has the restore.

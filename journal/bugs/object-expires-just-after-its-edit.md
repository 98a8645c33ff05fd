# An object expires just after its edit was saved

**Found by** a model testing deletions on real processes. **Fixed,** but for an edit that only an absent owner has logged.

**Symptom.** Edits were confirmed during a run of `cluster expire`, which deleted their objects up to 20 s later.

**Cause.** The command looked at a space once, and then signed type after type. Nothing kept edits out in between. Its calls also kept waiting for a silent node.

**Fix.** It [seals](../late-cutoffs.md) a type's due periods, looks again at each owner, and cuts off only what is still due. It avoids nodes that its survey found silent.

**Test.** `retention::a_write_to_a_sealed_period…` in the node, `late_cutoffs::the_next_run_ends_the_seal…` in the CLI, and the case `object_expires_just_after_its_edit_was_saved`.
A paused node no longer slows the run, so that case now has a long link between the nodes too.

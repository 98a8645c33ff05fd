# A restore leaves out a create-only put that a folder had only logged

**Symptom.** A sign-off was saved, its author and the cluster were lost, and another tablet took its name. The one node's folder that had the put was from just before its verdict. The restore named it and failed, and nothing could bring it back.

**Cause.** That folder is the same whether the put was saved a moment later, or lost its name to a rival and was refused. Taking it unasked would give a saved sign-off a rival that was never saved.

**Fix.** The operator decides: `--take-rival-puts` saves it, and the object shows both puts as a conflict. The restore's message names the option.

**Cost.** None.

**Test.** `rights::a_restore_names_a_signoff_that_a_folder_had_only_logged…` in the simulator. Its first half is the restore without the option.

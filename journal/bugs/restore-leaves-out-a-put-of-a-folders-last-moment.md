# A restore leaves out a create-only put from a folder's last moment

**Found by** a review of the fix for [lapsed puts](lapsed-put-changes-a-saved-sign-off.md).

**Symptom.** A sign-off is saved and lost, and its name is taken. A restore from a folder that has it leaves it out, names it, and fails.

**Cause.** A put that was never saved must not be merged into a saved sign-off. The folder's ledger said what was saved, and that is up to a second behind.

**Fix, of a part.** The index has only saved changes, and a node indexes a change before it gives the verdict. So whatever the index has counts too.

**What is left, and why.** Take a copy of the folder from after the put was logged, and before a second owner's answer. In one story that answer comes. In the other the node dies, the claim lapses, and a rival is saved. The cluster is then lost in both, and the rival is saved or brought back.
The folder, the cluster and the journal have the same bytes in both. Taking the put alters a saved sign-off in the second, and leaving it out loses it in the first. So the restore says that it cannot tell, and the folder keeps the put.
A second owner's folder, or the author's proof, tells the two apart, and each is used. To refute this, name anything else that does.

**Test.** `rights::a_restore_has_a_signoff_that_a_folder_has_just_indexed…` in the simulator. `…had_only_logged…` is expected to fail.

# The simulator calls a true report of a restore a fault

**Symptom.** Seed 12303565 of 0.10.0 failed with "sound sources are incomplete".

**Cause.** The simulator's own. The only folder with anything of one space was from a node that was freeing it, after it had moved away. A log is freed from its start, so the members had gone, and four late changes were left.
The new nodes refused those, since no source had their authors' grants, and the restore rightly named both objects. The check excused a half-freed tree only if a parent was missing, and one of the two was a new object with no parent.

Taking such changes would be wrong. Without the members, nothing shows that their authors could ever write.

**Fix.** The check also excuses a freeing node's change if an earlier edit of the members is in no folder. It still demands every change that an owner's folder has.

**Test.** `a_folder_that_has_freed_the_members…` in `crates/sim/src/random/restores.rs` catches a folder at that moment. The seed passes on 0.10.0 with this change alone.

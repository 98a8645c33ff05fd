# No restore ends once an erased object has expired

**Found by** a model testing real processes, before any release had erasure. **Fixed.**

**Symptom.** Every `cluster restore` failed with `a deletion covers the change`, and the space stayed closed.

**Cause.** A purge expires with its period. The journal then found the erasure lacking, and signed it again. Intake answered `Gone`, which ended the command.

**Fix.** The journal passes over the objects of periods that the cluster has cut off. If the cluster lacks that cutoff too, the purge goes first and the cutoff follows.

**Test.** `retention::a_restore_passes_over_the_erasure…` in the command line's tests.

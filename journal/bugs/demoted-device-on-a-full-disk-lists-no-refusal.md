# A demoted device on a full disk lists no refusal

**Found by** a model checking the promises.

**Symptom.** A tablet had become a reader, and another program had filled its disk. Its 80 writes stayed unsaved, and were never listed as refused.

**Cause.** A refusal counts only once the device has the cluster's membership. A full disk received nothing, unless an outbox of over 1 MiB was leaving.

**Fix.** After such a refusal the device draws on its reserve until its membership has matched.

**Test.** `full_disk::a_short_outbox_on_a_disk_that_another_program_has_filled…` in `crates/replica`.

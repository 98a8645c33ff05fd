# A removed node that has handed over does not offer its backup after a second loss

**Found by** a review, and then shown by a test.

**Symptom.** The cluster was lost and opened a second time while the node was off. Started again without `--recover`, it said that it could be switched off. If it had been switched off before the first opening, its handover never counted as finished.

**Cause.** It offered its backup only under a loss that had not been opened. And it kept the first closure, which no other node remembered, so its receipt never matched theirs.

**Fix.** Any opening for which it has not handed over makes it [late](../late-backups.md), with a new loss. Once trusted, it tells the cluster of its closure, so that the next opening ends that too.

**Test.** `a_backup_that_has_been_handed_over_is_offered_again…` in `crates/node/tests/cluster/recovery/former_nodes.rs`.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

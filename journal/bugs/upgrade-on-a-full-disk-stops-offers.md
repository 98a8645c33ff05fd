# A device of 0.5.0 that is upgraded on a nearly full disk never offers its writes

**Found by** a model testing upgrades.

**Symptom.** With 50 kB free and one object of 2,000 edits, none of 10 unsaved writes reached the cluster, even after a restart.

**Cause.** The upgrade indexed long histories in commits that stayed in memory, and did not fit. The outbox waits for all commits before its loading to be durable, and no later commit could be written either.

**Fix.** Each step of the upgrade is written at once, so one that does not fit is undone. Those before it are fsynced.

**Test.** `format::an_upgrade_that_does_not_fit…` in `crates/store`.

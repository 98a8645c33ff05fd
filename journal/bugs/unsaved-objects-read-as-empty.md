# Unsaved objects read as present and empty

**Found by** a model testing the device's store.

**Symptom.** While one file of stubs gave `EIO`, 200 unrelated unsaved objects read as `present`, with no heads and no value.

**Cause.** Loading the outbox failed halfway. That stopped writes, but reads went on from what was left.

**Fix.** Reads and the lists of unsaved and refused changes fail until it has loaded, and the status says why. An unreadable stub no longer fails the loading.

**Cost.** None.

**Test.** `damage::reads_fail_while_the_outbox_cannot_be_loaded` in `crates/replica`.

# Each period leaves entries in memory

**Found by** running the [retention soak](../retention.md#why-memory-grows) under heaptrack.

**Symptom.** Until they restart, nodes and devices keep 100 to 200 bytes for each expired period that had large payloads.

**Cause.** The set of synced payload folders kept those that had been removed. A device's stash kept a type's count of downloads when it reached zero. Neither mattered while types were few and fixed.

**Fix.** Both entries are removed.

**Test.** `removed_folders_are_forgotten` in `crates/payload`, and `a_type_is_forgotten_with_its_last_download` in `crates/replica`.

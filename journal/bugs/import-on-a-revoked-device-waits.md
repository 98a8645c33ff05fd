# `import` on a revoked device waits 30 s

**Found by** a model testing [an earlier fix](import-gives-up-on-a-cluster-in-reach.md).

**Symptom.** The cluster denied the device at once, but `import` waited for 30 s before it failed.

**Cause.** It waits for the index while the device is not connected, and a denied device is not.

**Fix.** While the device is not connected and has a problem, `import` calls `sync` for a second at a time, and fails if that is denied. The status would not do: its denial may be older than a new grant.

**Test.** `commands::an_import_on_a_revoked_device…` in `crates/cli`.

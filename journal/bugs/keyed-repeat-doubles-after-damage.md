# After one flipped bit, a keyed write is doubled and `export` passes

**Found by** a model testing the clients.

**Symptom.** Damage took the block of stubs that had the membership. Offline, 13 of 40 repeated keyed writes made second objects, and `export` replaced a good file with one record.

**Cause.** Both took a space without a name for one that the device had never reached. The name came from the membership's content, which damage drops.

**Fix.** A key whose object is not in an incomplete index answers `not_held`, unless its write was discarded. And the space's name is stored among the device's own records, which are kept twice.

**Cost.** If damage to both copies takes a keyed write from a device that has never synced, its key is free only after the first sync.

That left folders of 0.7.0 which are damaged before their upgrade, and so have no name stored. `export` now goes by `only_own_writes` in the status, which any trace of a sync or of a loss makes false.

**Test.** `damage::a_device_that_has_lost_all_its_stubs…` and `a_folder_that_has_lost_all_its_stubs…` in `crates/replica`.

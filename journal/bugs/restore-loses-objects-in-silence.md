# After a restore nobody is told that objects are gone

**Symptom.** Objects that devices knew only as stubs vanished, sometimes as one half of a batch. The restore exited with 0, the cluster was healthy, and every device was in step.

**Cause.** A device dropped such a stub as it mends any other difference.

**Fix.** It counts them, and the stubs that have lost edits, as `lost_objects`, and its refused changes that were once saved as `refused_after_restore`. Both are in its status, and reach `cluster status` and `cluster devices` as
[reports](../reports-from-devices.md). That page has the cost, and what is not counted.

**Tests.** `traps::a_tree_that_survives_a_restore_only_as_stubs…` and the two after it in the simulator, and `fleet::the_app_and_the_operator_hear…`. Every seed checks that no device counts a loss without a restore.

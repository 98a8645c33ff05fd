# A late backup that is damaged brings a lost space back open

**Found by** a model testing the operator's tools. The status was healthy, and a device that had been revoked since the backup saved.

**Cause.** A restored node names the spaces of its log, so that owners which lack them close them. A log that was set apart before the start names none, and the salvage logged the space's creation like any change.

**Fix.** The salvage holds back the creation of an open space until the node has read its co-owners. If they lack it too, and the cluster has ever been closed, it closes the space first, as a device's offer does.

**Cost.** A space whose creation was on its way when its first owner's log was set apart can close, in a cluster that has been closed before.

**Test.** `a_space_that_the_salvage_of_a_late_backup…` in `crates/node/tests/cluster/recovery/closures.rs`.

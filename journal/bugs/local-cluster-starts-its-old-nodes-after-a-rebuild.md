# A local cluster starts its old nodes after a rebuild

**Found by** a model testing real processes, before any release had rebuilds. **Fixed.**

**Symptom.** After `cluster rebuild` at other addresses, `cluster up` ran the old nodes beside the new ones. They held their folders, so `restore` could not read those, and devices with the old map could reach them.

**Cause.** It took every folder of a node outside the map for one that has yet to hand its spaces over.

**Fix.** A rebuild says so in each `node-N.removed`, and `cluster up` leaves those nodes alone.

**Test.** `backups::a_local_cluster_that_is_rebuilt…` in the command line's tests.

# A restore makes a replaced node's key valid again

**Found by** a review of the code.

**Symptom.** A node is replaced because its key has leaked, and the cluster is later restored from older backups. `cluster open` printed a warning after it had let the devices in, and the key could read all that they then saved.

**Cause.** The backups' map has the key, and no node knows of a later one.

**Fix.** The operator's folder does: `node-N.removed` now says whether the node was replaced or only removed. `cluster open` refuses while the map has a replaced node. The files of 0.7.0 do not say, and count as replaced.
Counting only the process at the node's address would not do, since a follower is sent the log before it counts.

**Left.** Until the node is replaced again, its key can read what the backups hold. If the operator's folder is as old as the backups, nothing knows of the replacement.

**Test.** `a_cluster_is_not_opened_with_a_key_that_was_replaced…` in `crates/cli/tests/restoring`.

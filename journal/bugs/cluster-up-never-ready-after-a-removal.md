# `cluster up` is never ready after an interrupted removal

**Found by** a model testing the operator's tools.

**Symptom.** The nodes waited for the one that was leaving, which nobody started.

**Cause.** `up` started the nodes of the cluster file, which has the next map.

**Fix.** It also starts each node whose own folder says that it has not left yet.

**Test.** `a_local_cluster_starts_the_node…` in `crates/cli/tests/restoring`.

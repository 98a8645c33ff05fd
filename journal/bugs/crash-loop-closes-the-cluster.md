# A crash loop of two nodes closes the cluster

**Found by** a model testing the core.

**Symptom.** Two nodes each died 256 times after opening their folders and before meeting a peer. When they came up, all spaces closed, though nothing was lost.

**Cause.** A ledger keeps 256 boots. The last one that the peers had seen was pushed out, and a boot that a peer remembers and the node does not is proof of an old disk.

**Fix.** The ledger counts the starts since it last met a peer. Once those fill half of a full list, they make room for each other.
Taking no unknown boot for proof once the list is full would hide every later rollback of an old node.

**Test.** `two_nodes_that_crash_hundreds_of_times…` in `crates/node/tests/cluster/recovery/closures.rs`.

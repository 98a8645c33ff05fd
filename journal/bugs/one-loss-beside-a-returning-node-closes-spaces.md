# In a cluster that was once restored, one loss beside a returning node closes spaces

**Found by** a model testing the fixes to restores. One node was down while three spaces were created, and another was restored or wiped. The first closed all three when it came back.

**Cause.** An owner closed any space of a restored peer's that it lacked, if the cluster had ever been closed.

**Fix.** It does so only while a closure stands, or if that peer is [late](../late-backups.md).

**Test.** `one_restored_node_beside_one_that_is_behind…` in `crates/node/tests/cluster/recovery/closures.rs`.

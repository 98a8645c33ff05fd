# `cluster up` stops a restored node before it has handed over

**Found by** a review of the fixes to restores.

**How it showed.** Only removed nodes had backups. `cluster up` started them and stopped them again at once, so `cluster open` said that they had gone away.

**Cause.** It stopped any node that said that it had left, which such a node says before `cluster open` has taken in its spaces.

**Fix.** It goes by `Status::may_be_switched_off`, as the node's own log does.

**Test.** `restoring::a_local_cluster_keeps_a_restored_node…` in `crates/cli/tests`.

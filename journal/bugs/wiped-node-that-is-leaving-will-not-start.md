# A node that loses its disk while it is being replaced cannot be started

**Found by** a model testing the fixes to restores. Beside a dead owner, one of the pledged two was wiped during its replacement. It refused the cluster file, and its spaces saved nothing.

**Cause.** An empty node learns its number and address from the cluster file, and the command had overwritten the last one that had it.

**Fix.** The command keeps that file as `node-N.toml`, and a node without a ledger finds it beside its key. It is not used once a successor has the address, since the old key is then more likely a slip.
The node cannot ask its peers instead, since it listens before it hears from any.

**First attempt.** The refusal only named that file, so the command that had started the node before still failed.

**Found in the fix,** by a model testing it. `cluster up` did not start such a node. An empty folder does not show whether it has finished leaving, so it is started once another node waits for it (`a_local_cluster_starts_a_leaving_node…`).
Another model then found that a passing wait started it too, and that the whole cluster ended if its old port was taken. A third found the same for a replaced node that had kept its folder. The end of any node outside the map is now only reported (`a_local_cluster_goes_on…`).

**Test.** `restoring::a_node_that_loses_its_disk_while_it_is_leaving…` and `the_key_of_a_replaced_node…` in `crates/cli/tests`.

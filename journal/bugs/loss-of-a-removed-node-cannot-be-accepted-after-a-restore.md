# The restore's `replace-node --accept-loss` is refused for a node that was being removed

**Found by** a model testing the operator's tools. The backups were from during a removal, so the restored nodes waited for that node. `status` and `open` advised a command that then failed.

**Cause.** The [check for a removed node](replacing-a-removed-node-reports-success.md) came before the loss was accepted.

**Fix.** If that node is away and the cluster still counts on it, the command accepts the loss, and says that no node takes its place.

**Beside it,** found by reading that code. `--accept-loss` for a node that had long left gave up whichever node was leaving at the time. The command now names the node to give up.

**Test.** `restoring::a_loss_is_accepted_for_the_node_that_is_named_alone…` in `crates/cli/tests`.

# A map command does not return while the node that leaves is cut off from the others

**Found by** a model testing the operator's tools. The change had ended, and the command went on waiting in silence.

**Cause.** It waited for that node's own word for as long as it answered, and took its outdated stage for a change still under way.

**Fix.** Only the nodes that stay say whether the change has ended. The command has then seen what the other node waits for, so it gives that 10 s to hear of it, and returns.

**Test.** `restoring::a_map_command_ends_although…` in `crates/cli/tests`.

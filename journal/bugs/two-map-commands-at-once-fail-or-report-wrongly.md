# Two map commands at once fail, or report a change that has not happened

**Found by** a model testing the operator's tools.

**Symptom.** Of two `add-node` or `replace-node` commands that were started together from one folder, one exited with "cannot write node-5.key: File exists". Beside a `remove-node` of the same node,
`replace-node` had the operator start a new node and exited with 0, although no map had that node.

**Cause.** Both looked at the cluster and the folder before either had proposed, so they chose one number and became rivals. And any map without the old node passed for its replacement.

**Fix.** Commands of one folder take turns from the look to the proposal, under a lock on the admin key's file. The lock is not held while they wait, since a later command may be what lets an earlier one go on.
A command whose proposal is refused because another map has just been chosen follows that map. None puts an older map in the cluster file over a later proposal. `replace-node` fails if the map has no node at its address.

**Test.** `restoring::map_commands_that_are_started_together_take_turns` and `a_map_command_follows_a_map_that_is_chosen…` in `crates/cli`.

# Removing a node in the middle of its handover loses a space

**Found by** a model testing the fixes of restores.

**Symptom.** After a restore from mixed backups, `remove-node` of a former owner exited 0 in half a second. The space then had none of the 1,600 objects in that node's backup, and the status was healthy.

**Cause.** A change of map moves only what the leaver owns, and a removed node stops handing over. Nothing waited for the rest.

**Fix.** Without `--accept-loss`, a map command refuses to retire a node that is handing over, or that a standing closure names and that is recovering or silent. The check is in the command, not in the nodes that choose the map.

**Test.** `a_node_is_not_retired_while_it_hands_spaces_over` in `crates/cli/src/operate/cluster/proposing.rs`.

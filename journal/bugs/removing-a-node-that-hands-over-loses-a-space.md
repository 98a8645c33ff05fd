# Removing a node in the middle of its handover loses a space

**Found by** a model testing the fixes of restores.

**Symptom.** After a restore from mixed backups, `remove-node` of a former owner exited 0 in half a second. The space then had none of the 1,600 objects in that node's backup, and the status was healthy.

**Cause.** A change of map moves only what the leaver owns, and a removed node stops handing over. Nothing waited for the rest.

**Fix.** Each node tells its peers whether it is handing over. Without `--accept-loss`, a node refuses a map that retires one which is, or is still recovering, or that a standing closure names and that it has not heard from.
The check was first in the command alone, which left out every other program that proposes a map.

**Test.** `no_node_takes_a_map_without_one…` in `crates/node/tests/cluster/recovery/closures.rs`.

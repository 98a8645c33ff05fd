# `replace-node` reports success for a node that was removed

**Found by** a model testing the operator's tools, from the code. The command said that the map was in force and exited 0, and no node had taken the other's place.

**Cause.** A repeat takes the command for done if the node is out of the map. Only with `--address` did it look for the successor.

**Fix.** It fails if the cluster's folder says that the node was removed.

**Test.** `restoring::a_folder_from_after_a_nodes_removal…` in `crates/cli/tests`.

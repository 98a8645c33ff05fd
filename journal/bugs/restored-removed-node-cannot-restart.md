# A restored node that has left the map cannot be started a second time

**Found by** a model testing restores. The node exited with "is not the key of any node", and a minute later the cluster opened without its spaces.

**Cause.** A node that the cluster file leaves out takes its address from its own layout. Once it has learned of its removal, that leaves it out too.

**Fix.** While it may hold the last copy of a space, it takes the address from the last map that had it. Any other removed node is still refused.

**Test.** `restoring::removed_nodes_that_were_restored_start_again_and_hand_over`.

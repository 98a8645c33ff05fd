# `replace-node` gives up the only holder of photos, if a running owner has lost them

**Found by** a model testing the fix for the same fault beside a wiped owner. One owner has no room for photos, one is down, and the third loses its payload files while it runs, or has only just started empty.
The command proposed its map without `--accept-loss`, and never ended. The photos were lost if the operator then reused the dead node's disk.

**Cause.** The command asked whom the nodes *wait* for. A node that is whole waits for nobody, and a starting one names nobody until a search has failed.

**Fix.** The burden of proof is turned round (`payloads/absentees.rs`). A node names every absent co-owner as a possible only holder, unless it knows of each payload that it is here, with a holder in reach, or lost. The nodes and the command refuse a map without such a one.
If the loss comes to light only during the change, a whole node now says for whom that waits, and the command ends with that reason.

**Cost.** Beside a dead node, the command also refuses while a co-owner is still fetching payloads, or looking for its files after a start.

**Test.** `payloads::lost::the_only_holder_of_a_payload_is_named_if_a_running_owner…` in the simulator's scenarios, and `maps/replace_node_takes_the_only_holder_beside_a_running_node` in `checks/bugs`.

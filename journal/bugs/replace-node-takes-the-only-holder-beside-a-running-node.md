# `replace-node` gives up the only holder of photos, if a running owner has lost them

**Open,** and no fix has been tried.

**Found by** a model testing the fix for the same fault beside a wiped owner. One owner has no room for photos, one is down, and the third loses its payload files while it runs, or has only just started empty.
The command proposes its map without `--accept-loss`, and never ends. Nothing is lost unless the operator reuses the dead node's disk.

**Cause,** by reading. `awaited_holders` in `crates/node/src/payloads.rs` leaves out a node that is whole, and payloads whose first search has not ended.

**Test.** `maps/replace_node_takes_the_only_holder_beside_a_running_node` in `checks/bugs`, expected to fail.

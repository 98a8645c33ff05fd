# Once photos had filled the disks, a restart stopped the space for good

**Found by** models testing nodes and restores.

**How it showed.** Each photo was on two of three full owners. After a plain restart none was ready again. For the same reason a pledge never ended, and neither did `add-node`.

**Cause.** A start, the end of a pledge and each step of a change of map waited for every payload of the log, and a node without room could never have them.

**Fix.** A node without room is excused a payload that both co-owners say they hold. In a change of map those are the new co-owners, and spaces that the node is leaving do not count.
If only one has it, the node still waits, since it may have been the second copy. `/readyz` then says that it lacks room.

**Tests.** `payloads::lacking::owners_without_room_start_again…`, `an_owner_without_room_waits…`, `a_pledge_ends_although…` and `a_full_node_is_replaced…`; the model's `NoRoomExcuses`.

# A restored space lets a revoked device in with no `cluster open`

**Found by** a model testing restores, and one testing the operator's tools.

**Symptom.** It took a change of map, a third owner that was stale or died during the restore, one start without the flag, or three with none. A relay also served on. The other way round, adding nodes after one zone's restore closed sound spaces.

**Cause.** Whether a space was closed was worked out afresh from today's owners, and any peer's word that it had kept its disk opened it.

**Fix.** A closure is stored, spreads ahead of any vote, and ends only with `open`. A folder knows that it is a copy by a birth time. See [restoring.md](../restoring.md).

**No fix** tells three rolled-back snapshots without the flag from a restart: every bit that the nodes can read is the same. A device's word would let a revoked one close any space.

**Cost.** Any two losses at once now need an operator, where two wiped owners used to refill unattended. Each start makes one more file.

**Test.** `two_owners_that_lose_data…`, `a_space_stays_closed…`, `giving_up_the_peer…`, `owners_that_lose_data_in_turn…` and `the_nodes_of_one_zone…` in `crates/node/tests/cluster/recovery/closures.rs`; `folders_that_are_copied_back…` in `crates/cli/tests/restoring`. `relays_send_their_devices_away…` in the simulator's `recovery/members.rs`.

# A damaged backup loses a space that a change of map is giving back to its node

**Found by** a review. A test then lost a whole space that the damage had not touched.

**Cause.** A node gives up its old records of a space that it regains, and keeps their place for the handover. If it then met damage, the log that it set apart called them dead. And the handover left every space of the node's
to the salvage, which takes only those that it owns.

**Fix.** Records that are kept for the handover are not marked dead. One test says what the salvage takes, and the handover offers all else. Their places are cut to the log's length at each start, as all other offsets are.

**Wrong guess.** Damage that is found at the start loses nothing, since the node then has no records to give up.

**Left.** After such a handover the node keeps the large payloads of the spaces that it no longer owns.

**Test.** `a_damaged_backup_keeps_a_space…` in `crates/node/tests/cluster/recovery/closures.rs`.

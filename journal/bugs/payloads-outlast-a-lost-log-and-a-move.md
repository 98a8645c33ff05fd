# Large payloads stay on a node that has lost its log while their space moved

**Found by** seed 8000358 at 998704ef.

**Symptom.** A node kept an erased object's large payload for good.

**Cause.** Its log's files had gone back, and the space moved away before it had refilled. So it had payloads and no record: nothing to drop, and no purge would ever come. Only copies of withdrawn changes were looked for, and not again once a loss had been made up for under a later map.

**Fix.** After any change of map, a node removes the payloads of other nodes' spaces of which it has no record. It looks whenever it has ceased to be a possible holder of last copies.

**Test.** `recovery::moved_spaces::a_former_owner_that_has_lost_its_log…`. The cause was read from the seed's trace; the seed was not replayed with the fix on its own commit.

**Again.** A model testing the operator's tools showed that they stayed until a restart if the log had been quarantined: the node noted that at its start, and never that the old log was gone. The case is `quarantined_moves/…`.

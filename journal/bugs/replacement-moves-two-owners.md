# A step of a change of map assumes that one owner leaves

**Found by** a review.

**Symptom.** None was shown. It would take a replacement in another zone, the leaver away, and an unnoticed loss on a second owner that is pushed out too.

**Cause.** The step went on without the leaver because the other two owners stay. A new zone can displace a second one.

**Fix.** That holds only if the change moves one owner at most. Otherwise the step waits for the leaver, or for `--accept-loss`.

**Test.** `a_change_that_is_said_to_move_one_owner_at_most…` in `crates/node/src/layout.rs` checks the rule against every arrangement of zones on five nodes. No test plays the loss itself.

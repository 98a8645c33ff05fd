# A value that is wiped out at two depths is in no conflict

**Found by** the random histories of `names::promises`, once another fix had changed their ids.

**Symptom.** One device sets `crew.lead.name`, a second removes `crew.lead`, and a third removes `crew`, none having seen another. In one order of replay the name was in no side.

**Cause.** The inner field lists what its replacement has wiped out only until a field above is replaced. The outer one did not look below an inner replacement.

**Fix.** It now does, once the inner field has stopped listing. No value changes.

**Test.** `a_value_that_is_wiped_twice_at_different_depths_is_a_side`.

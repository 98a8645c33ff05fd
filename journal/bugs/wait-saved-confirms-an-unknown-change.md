# `wait_saved` confirms a change that no node had

**Found by** models testing the library and damage.

**Symptom.** After a discard and a leave, or after damage, `wait_saved` succeeded for a change of a skipped object that was never saved.

**Cause.** A change that was neither queued nor refused counted as saved.

**Fix.** Only evidence counts: a verdict, the object's heads, or its held history. The last 4,096 verdicts stay in memory, for a skipped object whose heads have moved on.

**Options.** A verdict stored for ever would always answer, but grows with every write, and leaving a space on a full disk would need room to remove them all.

**Cost.** For an old change of a skipped object that is no longer a head, the answer is `not_held` until the object is fetched.

**Test.** `retrying::a_change_of_which_no_record_is_left…`.

# A power cut just after an empty node's restore looks like another loss

**Found by** the simulator, in seed 994, before the release of 0.8.0.

**Symptom.** A node with an empty log was restored, became ready, and lost power within a second. `verify` said that its ledger was from another time than its store. The next start would
have counted as a loss, which closes a space if another owner has one too.

**Cause.** Such a node forgets its earlier boots. The index still named one of them, and its new imprint of the ledger was written but not fsynced.

**Fix.** An imprint is fsynced at once if the one that it replaces names a boot that the ledger no longer has.

**Test.** `recovery::a_power_cut_just_after_an_empty_node…` in the simulator.

# A first rule that is in doubt cannot be lifted

**Found by** a model reviewing the causes of other losses. **Fixed.**

**Symptom.** `space retain` was interrupted when one node had logged a type's first rule. No rule was shown, and a lift failed with "has never had retention". The node returned, and 10 of 10 later objects expired.

**Cause.** The command took two owners' silence for a no.

**Fix.** That error now takes the word of all three owners. Otherwise the lift is saved, and it outranks any rule that it has not seen. Dropping the check altogether would have let a mistyped type pass.

**Cost.** Beside an absent owner, a mistyped lift uses one of the space's 256 retained types.

**Test.** `late_cutoffs::beside_an_absent_owner…` in the CLI, and the case `rule_in_doubt_cannot_be_lifted_and_deletes_later`.

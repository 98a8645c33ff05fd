# A dictionary outlasts its type

**Found by** seed 19920. **Fixed.**

**Symptom.** A device's metadata kept a part of an erased payload.

**Cause.** Damage to both copies of the metadata had taken a type out of the catalog. It came back under a new number, and the dictionary stayed under the old one.
Reading showed a second way: the dictionary of an expired period, or of a space that was left, was removed but stayed in an older run until some merge came by.

**Fix.** Each of the three removes the dictionaries that have no type, and merges the metadata.

**Test.** `the_dictionary_of_an_expired_period_leaves_the_files`, and the scenario after it.

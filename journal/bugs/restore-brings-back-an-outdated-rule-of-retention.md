# A restore brings back an outdated rule of retention

**Found by** a model testing real processes, before any release had retention. **Fixed.**

**Symptom.** After the backup, a rule was lifted and then set again. The restore set it from the journal, but it vanished when a tablet connected.

**Cause.** The edit that was signed afresh replaced only the backup's. The tablet brought back the lifting, and of two edits that have not seen each other, the one that keeps more wins.
The new edit also took its start from the backup's rule. So without that tablet's lifting, objects made during the break would have been due at once.

**Fix.** The journal has the whole rule, with its start. The new edit replaces all of the journal's edits of that rule.

**Test.** `retention::a_rule_that_was_lifted_and_set_again…` in the command line's tests.

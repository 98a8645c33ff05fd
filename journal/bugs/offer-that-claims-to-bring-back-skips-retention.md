# An offer's own word skips all checks of retention

**Found by** a model testing bad input, with a client of its own. **Fixed.**

**Symptom.** With the "brings back" bit set, a space's admin saved a cutoff at the end of time, which barred a type for good. A create-only sensor saved a named object beside a rule, which stopped expiry.

**Cause.** Intake believed the bit, and also any sender that was not the author.

**Fix.** Such a cutoff has [checks of its own](../late-cutoffs.md), and such a time must not be ahead. A name beside a rule is taken back only from a full writer of the type.
Refusing it from all would lose saved work after a restore. A node cannot tell whether a space was restored, since disks that are rolled back leave no mark.

**Left.** A full writer can still stop the expiry of its own type that way. `cluster expire` then fails, and names the type.

**Test.** `retention::no_device_brings_back_a_time…` in the node, and the cases `a_cutoff_that_no_rule_allows…` and `a_create_only_writer_stops_the_expiry…`.

# One writer's periods use up its space's types

**Found by** a model testing bad input, with a client of its own. **Fixed.**

**Symptom.** A sensor that could only create readings put them in 4,096 periods. The office's first invoice was refused for "too many types".

**Cause.** Rights go by a type's plain name, and the limit counted its periods.

**Fix.** Past the limit, a new type is still admitted while there are fewer than 4,096 plain names. So is any period that a right clock has chosen within `keep`.

**Rejected.** Refusing periods of a type with no rule. After a restore that has lost the rule, it would refuse saved objects.

**Test.** `retention::the_present_period_and_the_next…` in the node, and the case `a_create_only_writer_uses_up_the_types_of_its_space`.

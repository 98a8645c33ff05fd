# `GET contents` reads whole histories at each call

**Found by** a model testing 0.10.0. **Fixed.**

**Symptom.** A page of objects with long histories took 20 times as long as getting the same objects one by one.

**Cause.** It listed each history to learn three things: the name, the last opaque change, and whether there is only one patch, which it gives as it was written.

**Fix.** The merge that makes a value knew the first two, and its checkpoints now keep the third. So a page costs what `get` does. An export still reads each history, since it needs the puts apart from the edits.

**Tests.** `the_gist_of_a_long_history_is_read_as_cheaply_as_its_value`, and `contents_are_the_same_for_an_app_and_for_an_export`.

# An import on a thrifty device waits for the next beat

**Found by** a model testing real processes, before any release had paces. **Fixed.**

**Symptom.** Beside `device run` at a thrifty pace, the import of one file stood still without a word.

**Cause.** To tell what is new, an import waits for heads that are younger than itself. It left those to the beat, which at that pace comes every 30 s. That is also when an import gives up.

**Fix.** It asks for a read barrier. A sync would bring the heads too, but would also move every payload that the pace holds back.

**Test.** `apps::an_import_waits_for_no_beat…` in the command line's tests.

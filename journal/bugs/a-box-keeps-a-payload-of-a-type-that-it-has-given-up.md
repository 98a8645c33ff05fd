# A box keeps a payload of a type that it has given up, and then gives up the rest

**Found by** [a test that failed by chance](../flaky-tests.md#a-video-that-stayed).

**Symptom.** A box over its disk budget gave up videos, but one stayed on its disk. 30 s later it gave up its orders too, and served nothing until its next start.

**Cause.** A narrowing removes a type's payloads in one sweep, which spares a file that is being filed or served just then. Nothing looked at that file again before the next opening. That is our reading: the failed runs show only that the bytes stayed.

**Fix.** While a box is over its budget, it has the payloads of the types that it has given up removed again, each second. It gives up no further type while there are any.

**Cost.** A file that cannot be removed keeps the box from giving up further types. An ordinary device that narrows can still keep such a file until it is next opened.

**Test.** `a_box_gives_up_the_type_that_does_not_fit_and_says_so` in `crates/server`.

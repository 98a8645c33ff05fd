# A refused creation outlasts its erasure

**Found by** the simulator's mixed family, seeds 58, 106 and 253.

**Symptom.** A tablet's new object was refused for certain, then erased, and its period expired while the tablet was away. The write stayed on the refused list.

**Cause.** The device asked no node about an expired object that was never saved. But a purge takes only the root, so such an object can be erased too.

**Fix.** It asks about every expired object on the list, after each opening and each cutoff.

**Test.** `erasure::the_refused_list_gives_up_an_object_that_was_never_saved…`.

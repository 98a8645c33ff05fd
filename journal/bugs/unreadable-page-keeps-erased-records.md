# An unreadable page keeps an erased object's records

**Found by** the simulator, seed 7104108 of 0.9.0.

**Symptom.** A tablet's commit log kept its own write to an erased object, in a page that the disk had failed to read.

**Cause.** Wiping writes zeros only where it reads something else, so that it fills no holes. But the log reads a bad sector from its spare, which can have a hole there. The spare and the content read one as zeros.

**Fix.** A page that seems to be zeros is read again through a view that forgives nothing, and is written if that fails.

**Left.** A disk can refuse to write a part of a bad sector. That page then stays as it is until a later round covers all of it.

**Test.** `wiping::an_unreadable_page_is_wiped_too` in `crates/store`.

# An unreadable page keeps an erased object's records

**Found by** the simulator, seed 7104108 of 0.9.0.

**Symptom.** A tablet's commit log kept its own write to an erased object, in a page that the disk had failed to read.

**Cause.** Wiping writes zeros only where it reads something else, so that it fills no holes. But the log reads a bad sector from its spare, which can have a hole there. The spare and the content read one as zeros.

**Fix.** A page that seems to be zeros is read again through a view that forgives nothing, and is written if that fails.

**Second fix.** A disk can refuse to write a part of a bad sector, or all of it. That error was dropped, so the page kept its bytes until some later erasure happened to cover it. If the page did not read as zeros, the error failed the whole round instead, again and again.
Now a round goes on past such a page, and ends by planning what reaches it: another round for the commit log, whose zeros then cover the whole page, and a copy to new files for a type's content. Both tasks existed already.
Writing the commit log's whole page from its spare was the other option. But the rest of that page has live commits, which the spare may lack.

**Cost.** None on a sound disk. A page of the commit log that never takes a write costs one round every 10 s, until the log has left that file of 1 MiB.

**Tests.** `wiping::an_unreadable_page_is_wiped_too`, `a_bad_page_of_the_commit_log…` and `content_with_a_page_that_takes_no_zeros…` in `crates/store`.

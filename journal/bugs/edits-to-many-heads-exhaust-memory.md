# Edits to an object with many heads exhaust memory

**Found by** a model testing access.

**Symptom.** One batch of 10,000 edits to an object with 30,000 heads took nodes and tablets past 3 GB, again at each start.

**Cause.** Looking ahead in the index decoded a stub, with all its heads, once for each change.

**Fix.** Each tree is decoded once, and the copies share its heads. Many such trees would do the same harm, so one look ahead stops after 4 MiB, and the rest are read in their turn.

**Test.** `looking_ahead_for_many_changes…` in `crates/store/tests`.

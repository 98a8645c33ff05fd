# Several objects with very many heads barely get through a link that is cut often

**Found by** a model testing the fixes to links.

**Symptom.** Five objects of 2,500 heads, 400 kB in all, had not arrived after 265 s and 2.1 MB on a link of 64 kbit/s that was reset every 5 s. Without cuts they took 58 s.

**Cause.** Each connection begins a new comparison, and a small range was listed whole. So the heads that had already come came again, ahead of those that were missing.

**Fix.** In the first pass, a small range in which the device has an entry with many heads is settled by the hashes of its entries, as a leaf is. Only what differs is sent.

**Cost.** A tree that only the device has in such a range is found one pass later.

**Test.** `many_heads::long_heads_that_have_come_are_not_listed_again_after_each_cut` in `crates/replica`.

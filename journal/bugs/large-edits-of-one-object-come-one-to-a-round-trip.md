# The large edits of one object come one to a round trip

**Found by** widening to a type whose one object had 400 edits of 17 kB, on 0.8.0. **Fixed.**

**Symptom.** That took 27 s with a round trip of 60 ms, against 1 s for the same bytes in 400 objects.

**Cause.** A payload was asked for only once it was all that its change lacked. The next change lacked its parent too, so its payload waited for that.

**Fix.** While a tree waits for a payload, those of the next 128 large changes that wait behind it are fetched too. It now takes 1.0 s.
The bound is by place in the history, so an arrival looks at 128 files at most. Fetching ahead stops while 1,024 payloads are wanted, which leaves room for those that trees need now.
Only misses of a tree's first payload count towards pulling it again, or one node that is late would use up those four at once.

**Test.** `fetching::the_large_payloads_of_one_history_fill_the_link` in `crates/replica`.

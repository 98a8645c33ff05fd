# One machine's wrong clock expires new objects

**Found by** a model testing deletions on real processes. **Fixed.**

**Symptom.** A machine that was 60 days ahead ran a node and `cluster expire`, and deleted 20 of 20 new objects under a `keep` of 30 days. A rule that was set from a machine 60 days behind did the same.

**Cause.** Only the one owner that was asked checked the signer's clock, and only for being ahead.

**Fix.** Both commands ask the nodes for the time, go by the median, and fail if their own clock is over a minute from it. With two answers it has to be near both, since it may share a machine with either.
Nodes of 0.9.0 do not tell the time. Until two are upgraded, the command's own clock stands in, so that an upgrade does not stop expiry.

**Cost.** Nothing expires while one node is away and another's clock is wrong.

**Test.** `no_one_machine_decides_the_time…` in `crates/survey`, and the cases `one_machine_with_a_fast_clock…` and `rule_set_under_a_slow_clock…`.

# The runner excuses any node that was dead for two minutes

**Found by** a review of tests that had been loosened.

**Symptom.** `instep-fleet` gave such a node `drain_s`, 300 s by default, to serve again, where it had had 60 s. That held in every workload, however little the node had missed.

**Cause.** The rule was made for two workloads in which an owner misses millions of changes. The promise is only about digests, which such an owner has long before it serves.

**Fix.** Those two say `returns_refill = true`. All others have the old limit.

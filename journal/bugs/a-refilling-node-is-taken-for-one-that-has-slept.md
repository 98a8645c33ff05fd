# A refilling node is taken for one that has slept

**Found by** a model that ran the simulator's seeds for a change of its own: seed 1077 at 50032ee7.

**Symptom.** A node that refills during a change of the map sets its sound log apart, and refills again. Nothing is lost, but the cluster is short of a copy for longer.

**Cause.** A node that has a space by a copy reads its co-owners again at each stage of the map. That step also marked it as having missed stages, so it named its unsaved records as [doubts](../../docs/internals/claims.md#lapsed-records).
One was a cutoff that it had just got from a co-owner. The third owner lacked that for a moment, knew of no claim by this node, and called it lapsed.

**Fix.** Only a node that has really missed a stage is marked. Any other keeps the doubts that it had, as one without a copy always has.

**Not changed.** By reading, a node that does restart with a loss, or miss a stage, at such a moment still refills. The follower could go by any owner's claim. But the claim of a deletion does not name its record, and a needless refill is better than a deletion that comes back.

**Test.** Only that seed, which fails without the fix, and will take another course with any change to the protocol. A hundred scripted moves with a refill and erasures did not meet the moment. **Cost.** None.

# One lost disk closes a cluster in which a node has never started (open)

**Found by** a model testing the nodes. It came with stored closures.

**Symptom.** Four of five nodes had started, and saved. One lost its disk, and all spaces closed. No data is lost, and `cluster open` ends it once the fifth node has come.

**Cause.** A first start on an empty disk counts as a possible loss until the node has read *all* its peers. Beside a certain loss that makes a closure.

**Not fixed.** A node could forget that loss once it is whole beside one pair. But three wiped nodes that are cut off from the rest look just the same, and one could then recover before another learns of its loss,
which would leave their spaces open to a revoked device. The fifth node's empty start would also still close the spaces that it shares with the wiped one.

**Test.** `losses/one_lost_disk_closes_a_young_cluster` in `checks/bugs`, which is expected to fail.

# The genuine node exits as a twin (open)

**Found by** a model testing the nodes. It came with the detection of twins.

**Symptom.** A node's key was started elsewhere while the node was frozen or cut off for 6 s. When it came back it was told to stop, and the twin ran on, uncounted. No data is lost.

**Cause.** A peer lets a process read although its address does not answer, so that a cut in one direction stops no start. It then bars the earlier boot for good (`end_doubts` in `peers/twins.rs`).

**Not fixed.** Lifting the bar when that boot answers at the address is unsafe: with this peer's log the twin may have become whole, and saved changes with the third owner, for which it *is* at the address.
A safe fix has the barred node read its co-owners again in place of exiting, and needs a rule for which of the two processes then stops.

**Test.** `losses/genuine_node_exits_as_a_twin` in `checks/bugs`, which is expected to fail.

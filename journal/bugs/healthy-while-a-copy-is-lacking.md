# "Healthy" while a node is far behind, or has no room for photos

**Found by** models testing operations and voting.

**Symptom.** `cluster status --wait` said "lacking a copy: 0" while a node had 4,000 of 20,000 objects, so the documented rolling restart stopped saving for half a minute. It said the same while full disks held a photo on two nodes, or saved none.
A node that had been paused was ready, 116 MiB behind.

**Cause.** A copy counted as current if its node might vote. That is settled once, at the start, and says nothing of lag or of later payloads.

**Options.** Bytes behind are known only once a frame has come, and 40 MB is a second on one link and a minute on another. Failing `/readyz` for payloads would turn three full nodes that still save small writes unready for good.

**Fix.** A copy is current if the node has taken in the answers to a `Ping` of the last 3 s, since those come behind the co-owners' logs, and has the payloads of all older records (`node/src/peers/recency.rs`). Each space says what it lacks otherwise.
"Healthy" needs three such copies, room for payloads, and no tree that lacks a change. `/readyz` needs one such answer in each space, and ignores payloads. Three metrics and two alerts follow from the same.

**Cost.** A saturated node whose rounds take over 3 s is not ready. A cluster that has lost a payload everywhere is not healthy until a device brings it, or [the loss is accepted](lost-payload-keeps-the-cluster-unhealthy.md).

**Test.** `health` in `crates/node/tests/cluster`.

# One lost disk closes a cluster in which a node has never started

**Found by** a model testing the nodes. It came with stored closures.

**Symptom.** Four of five nodes had started, and saved. One lost its disk, and all spaces closed. No data was lost.

**Cause.** A first start on an empty disk counted as a possible loss until the node had read *all* its peers. Beside a certain loss that made a closure.

**Fix.** Nodes tell each other, and keep, the loss with which each began empty: its *birth*. Under the first map, an empty start counts only if somebody knows of another birth of that node.
A closure protects a space that some owner still has, and that owner has heard of its co-owners' births. It tells of them on each link, so the node that lost its disk learns of a second loss even if the other loser never reaches the third.
A space that no owner has is closed when a device brings it back.

| other option | why not |
|---|---|
| forget the loss once the node is whole beside one pair | three wiped nodes that are cut off from the rest look the same, and the fifth node's start would still close spaces |
| count only losses that a peer has proved to the node itself | one of two wiped owners could vote with a stale third before the other had reached that third |

**Left.** A node that loses power within a second of first hearing of a peer forgets its birth, until it next links with anybody who knows it.

**Cost.** Ten bytes for each node in the ledger and in `Losses`, which a new cluster sends up to four times a second for its first moments.

**Test.** `one_lost_disk_closes_nothing…` and `two_lost_disks_close_a_young_cluster…` in `crates/node/tests/cluster/recovery/closures.rs`; `losses/one_lost_disk_closes_a_young_cluster` in `checks/bugs`.

# A second process with a node's key is counted

**Found by** a model testing voting.

**Symptom.** Node 0 was started twice by mistake, with another folder and address. Nothing said so, and a change that was saved on node 1 and the twin was lost with node 1's disk.

**Cause.** Acknowledgements come on the connection that the follower dials, and any holder of the key could open that. But a node is read back only at its address.

**Options.** Counting neither of the two is safe, but lets a stray process stop a space whose third owner is down. Refusing every follower until its address has answered keeps a node from starting behind a cut in one direction.
Noticing two boots that take turns says nothing of which is the node.

**Fix.** A follower counts only once its boot has answered the node's own dial. A boot that another has followed there is barred for good, since the other may have vouched for what it lacks: that covers an address which moves to a twin and back.
A follower whose address is silent for 3 s may read, uncounted, and that bars its predecessor too. A barred boot that still speaks 3 s later is told to stop, and the peer logs it and shows it in its status, a metric and an alert (`node/src/peers/twins.rs`).

**Left.** See [twins across a partition](twins-each-count-across-a-partition.md), and [which of the two stops](genuine-node-exits-as-a-twin.md).

**Cost.** A restarted node's acknowledgements count one dial later. A peer that cannot dial it at all delays its start by 3 s, and saves through the third owner.

**Test.** `twins` in `crates/node/tests/cluster`.

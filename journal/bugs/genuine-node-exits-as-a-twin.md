# The genuine node exits as a twin

**Found by** a model testing the nodes. It came with the detection of twins.

**Symptom.** A node's key was started elsewhere while the node was frozen or cut off for 6 s. When it came back it was told to stop, and the twin ran on, uncounted. No data was lost.

**Cause.** A peer lets a process read although its address does not answer, so that a cut in one direction stops no start. It then bars the earlier boot for good, and told every barred boot to stop.

**Fix.** The address decides. A barred boot that answers there is told to start again, which `node run` does by itself. One that only calls is told to stop, and only while another process answers at the address.
Lifting the bar would be unsafe: the twin may have become whole, and saved changes with the third owner. A start reads those, as it does after any old disk.

**Cost.** The genuine node's devices move to other owners for the length of a restart.

**Test.** `a_node_that_was_frozen_while_its_twin_started…` in `crates/node/tests/cluster/twins.rs`; `losses/genuine_node_exits_as_a_twin` in `checks/bugs`.
`a_node_whose_address_was_taken_over…` there required the genuine node to stop. It now requires it to wait for the co-owner that has the change, and still to show nothing without it.

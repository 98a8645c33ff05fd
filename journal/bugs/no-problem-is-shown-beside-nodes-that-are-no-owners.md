# A device that reached only nodes that are no owners showed no problem

**Found by** a model testing the fixes to refusals.

**How it showed.** In a cluster of six, a device was cut off from its space's three owners. Its status had `connected: false` and no `problem` for as long as that lasted. 0.7.0 said that nodes answer, but none can serve the space.

**Cause.** So that slow dials are not blamed on the nodes, that message had come to need a subscription that failed. Another node's redirect back to the owners did not count as one.

**Fix.** It counts, once all owners have been tried (`redirected` in `replica/src/route.rs`).

**Test.** `dead_ends::a_device_that_reaches_other_nodes_but_no_owner…`.

**Cost.** None.

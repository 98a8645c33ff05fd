# Damage brings old values back, or a discarded write

**Found by** a model testing damage to a device's disk.

**Symptom.** After one flipped bit a closed order read as open, and a deleted one as alive. After another, a write that was refused and discarded was saved.

**Cause.** A damaged commit was passed over, so all that it had replaced or removed stood again.

**Fix.** The [second copy](../second-copies.md) mends it. If both are lost, reads of the index fail until it has matched a node's, across restarts too, and loading leaves out what is known to be discarded.
Dropping the whole index would also have been true, but takes a full download, and perhaps the last copy of what a restored cluster lacks.

**Cost.** After such a double loss, an offline device can read and edit only its own new objects. A refusal or a withdrawal that was in the lost commit is forgotten, so that write is offered again.

**Test.** `damage::a_lost_commit_brings_no_old_heads_back…` and `no_lost_commit_has_a_discarded_write_saved` in `crates/replica`, with each commit lost in turn.

# One spot of damage in a backup loses all its spaces that have moved since

**Found by** a model testing the fixes to restores.

**Symptom.** A removed node's backup was the only one, and had damage past parity in one space. The node set its log apart, deleted it 15 ms later, and handed over nothing, not even of unharmed spaces. A node that was still in the map lost its former spaces in the same way.

**Cause.** The salvage takes back what the node owns, and took all else for useless. The handover knew only the new, empty log.

**Fix.** The salvage keeps such records while they may be the last copies. The handover reads a log that was set apart too, and passes over damage and over changes whose parents it has taken.
Logging them first would not do: nobody acknowledges a space that the node does not own, so all of it would stay in memory.

**Cost.** Under a closure, a node with such a log reads it once more before it is ready. A removed node keeps it.

**Test.** `all_that_is_readable_of_a_damaged_backup…` in `crates/node/tests/cluster/recovery/former_nodes.rs`.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

# A damaged backup hands over only the start of a long history

**Found by** a model testing the operator's tools, and at the same time by a review. Only 105 of 800 edits of an unharmed space came back, and the status was healthy.

**Cause.** An owner passes over changes without parents if they are from a damaged log. All parcels of a mebibyte were offered at once, so if the first had to wait, as for a payload, the second passed for such changes and was called saved.

**Fix.** A space's parcels from a damaged log are offered one after the other.

**Cost.** A round trip and an fsync for each 128 changes of such a space.

**Test.** `a_damaged_backup_hands_over_a_history…` in `crates/node/tests/cluster/recovery/former_nodes.rs`.

**Since 0.9.0** there is no handover. [`cluster restore`](../backups.md#what-went-with-the-handover) reads such a folder, and the tests do that.

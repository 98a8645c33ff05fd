# One bad bit takes the whole outbox

**Found by** a model testing damage to a device's disk.

**Symptom.** A bit flipped in a block that held no unsaved write. All 500 offline writes were gone, the selection was reset, and the status was `in_step`.

**Cause.** A damaged block hides its range of keys in older runs, so that no old heads come back. That was applied to `meta` too, where one block can span the whole outbox. A merge then deleted the sound run.

**Fix.** The runs of `meta` have [second copies](../second-copies.md). A block that is lost in both hides none of the device's own keys, and the status tells of it.
Using the group's filter to tell sound keys was considered: it still loses one write in a hundred.

**Cost.** See the [second copies](../second-copies.md).

**Test.** `spares::no_fault_in_one_file…` and `a_block_that_is_lost_in_both_copies…` in `crates/store`.

# A lost index takes all the unsaved writes under it

**Found by** a model testing the device's second copies.

**Symptom.** One bit was flipped in the index of a run of `meta`, in both copies or in a folder of 0.7.0. Up to 256 KiB of sound records went with it, and all of the run if its last page was lost. The device could forget their space.

**Cause.** Blocks were found only through the index.

**Fix.** A block tells its own length, and its checksum is seeded with its offset. So the part of the file that a lost index named is searched, in both copies, and the index is built again in memory. A merge then writes the run anew.
Only the bytes between sound blocks count as lost. If the run's end is lost, nothing tells how much it had, so a loss is reported even if no block went.

**Options.** A third copy of the index would not help a folder of 0.7.0.

**Cost.** None without damage. With it, one read of the group or the run.

**Test.** `spares::one_place_that_is_damaged_in_both_copies…`, `a_lost_page_or_end_of_a_run…` and `blocks_are_found_in_either_copy…` in `crates/store`.

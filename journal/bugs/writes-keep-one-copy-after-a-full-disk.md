# Unsaved writes keep one copy after the disk was full

**Found by** a model testing the device.

**Symptom.** On a nearly full disk a flush wrote a run of `meta`, and left out its spare. Long after room was back there was still none, and one flipped bit lost a confirmed write.

**Cause.** Only opening looked for missing spares.

**Fix.** A job copies such a run as soon as that leaves 8 MiB free. Marking the run as worn, as opening does, would have been one line. But on a disk that stays full the merge would again go without a spare, and so run for ever.

**Cost.** While a spare is missing, the store asks for the disk's free room whenever it is asked for jobs. A quota does not show there, so under one the copy is tried and fails, with growing pauses that other merges share.

**Test.** `spares::a_spare_that_a_full_disk_has_left_out_is_written_once_there_is_room` in `crates/store`.

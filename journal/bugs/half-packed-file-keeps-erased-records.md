# An erased object stayed at the end of a half-packed file

**Found by** a model testing deletions, and by one testing upgrades.

**Symptom.** A node stopped between two pieces of a long file, because it was killed or because packing had freed enough. An object that was erased later stayed in that file, in clear.

**Cause.** A file is cut at the next stripe, for its parity. So up to a mebibyte of it repeats records of the pack, and erasure, search and scrub all see only the pack there.

**Fix.** A file that reaches into a pack is due, whatever its age. That follows from the files' lengths, so no restart forgets it.

**Cost.** A file that has been begun is always finished, although it may be among the newest gibibyte.

**Test.** `a_half_packed_file_is_finished…` in `crates/store`, and the cases `…mid_compaction` and `…half_packed_old_log`.

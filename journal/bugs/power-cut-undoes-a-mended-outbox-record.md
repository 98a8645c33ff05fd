# A power cut undoes the mending of an outbox record

**Found by** a seed of the simulator, which flipped a byte of a refused write's record and cut the power two minutes later.

**Symptom.** `verify` found the file damaged again. Nothing was lost, but the write had one sound copy until the next scrub.

**Cause.** A record is mended in place by whoever reads it, and no fsync covered that write.

**Fix.** The scrub stores a mended record again, in a commit.

**Test.** `a_mended_record_stays_sound_through_a_power_cut` in `crates/store`.

# A damaged spare is never mended

**Found by** a model testing the device.

**Symptom.** A bit flipped in the spare of a run of `meta`. The device ran through a whole pass of its scrub and a restart, and did nothing. A later flip in the same block of the original lost 6 of 100 confirmed writes.

**Cause.** Only `verify` compared the two copies. A spare is otherwise read only once it is needed.

**Fix.** Each pass of the scrub ends by comparing them, 256 KiB at a time, since an outbox can be large and the scrub holds the device's lock. A difference has both written anew.

**Cost.** A pass reads `meta` twice more.

**Test.** `spares::the_scrub_mends_a_damaged_spare_before_it_is_needed` in `crates/store`.

# A mend of an outbox file hides its damage until a power cut

**Found by** the simulator, seed 7104101 of 0.9.0. **Fixed.**

**Symptom.** `verify` found a damaged file on a tablet that had scrubbed all its files since the damage.

**Cause.** One copy of an outbox file was cut short. The next opening read a record from the spare, wrote it back in place with no fsync, and noted in memory that the scrub should store it again.
The process was then killed. The next one read the mend from the system's cache and found nothing to do. A power cut took the mend back, so the record had one sound copy until the following scrub.

**Wrong guess.** The seed also flips a byte of the metadata, which was mended at once. The cut is hard to see in a trace, since it is printed like a cut link.

**Fix.** A read leaves the damaged copy as it is, so that any process finds it, until the scrub has stored the record again.
A disk with no room for that, or with holes in its metadata, is still mended in place, as it is by `verify`. A power cut can undo that, and the scrub then does it again.

**Rejected.** An fsync after the mend. It would run under the device's lock, and a kill can still come between the two.

**Test.** `outbox_files::a_damaged_record_is_mended_for_good…` in `crates/store`, which failed before.

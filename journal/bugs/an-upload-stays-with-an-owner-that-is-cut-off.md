# An upload stays with an owner that is cut off

**Found by** a model testing devices on thin links.

**Symptom.** For a payload of 12 MB, 23 MB went up: the rest of it to an owner that had lost its peers, and then nearly all of it to another.

**Cause.** The node gave up only on uploads that were complete, and lacked their second copy. It gathered the parts of a long batch in the same way.

**Fix.** A node that hears no co-owner, or that none hears, turns away all uploads of the space. The next owner has followed them up to the cut. A long batch was at first turned away only while under half of it was there, which was [not enough](half-a-batch-stays-with-an-owner-that-is-cut-off.md).

**Test.** `uploads::an_upload_or_a_long_batch_leaves_an_owner_that_is_cut_off_from_the_others` in `crates/replica`.

**Cost.** Nothing is uploaded ahead of time to the only owner that is up.

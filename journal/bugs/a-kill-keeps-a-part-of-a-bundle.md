# A kill keeps a part of a bundle

**Found by** a model testing sites and bundles.

**Symptom.** After a kill or a failed write in `receive`, the first batches of the bundle were shown. A kill at one write even took away a batch of an earlier bundle.

**Cause.** Each batch is a file, and nothing tied them together. A file's label was written last, so a whole file could have the number 0 and displace the one that had it.

**Fix.** An empty file marks the bundle as unfinished, and both a failure and the next opening take it back. The label is written first. A power cut can still lose any of these files, since none is fsynced.

**Test.** `a_kill_at_any_write_leaves_all_of_a_bundle_or_none`, which found the second fault.

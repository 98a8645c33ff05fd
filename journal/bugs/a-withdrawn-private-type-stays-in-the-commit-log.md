# A withdrawn private type stays in the commit log

**Found by** a model testing sites and bundles.

**Symptom.** 45 s after a tablet had lost the right to a private type, its values could still be read in the tablet's commit log and that log's spare.

**Cause.** The loss was handled as a narrower selection, which removes the content's files and leaves the rest to be overwritten in time.

**Fix.** It starts the wiping that an erasure in a narrowed type starts.

**Test.** `no_file_keeps_content_that_the_tablet_may_no_longer_read`.

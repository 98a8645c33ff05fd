# Every start rewrites the content files

**Found by** a model testing as an app.

**Symptom.** A device with 100 small spaces wrote and fsynced 1,300 files at each start, even for `ls`.

**Cause.** Content is durable in the commit log until the next flush, which a small store may never need. Opening wrote all of it to the files again.

**Fix.** Opening compares first, and writes only what the files lack. It now changes 2 files. Bytes that are there may still be in the system's cache alone, if an fsync of the last process failed.
So the first flush writes them again before it drops their commits, as it does after any failed fsync.

A flush at a clean close was not chosen. Each `put` would write four tiny runs, and tablets mostly kill their apps.

**Test.** `crash::opening_writes_no_content_that_the_files_have…` in `crates/store`.

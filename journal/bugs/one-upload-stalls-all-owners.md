# One large upload stalled all three owners

**Found by** a model testing nodes on slow disks.

**How it showed.** With a network faster than the disks, a 700 MiB upload made every owner say that its disk does not answer. Small saves in other spaces waited up to 27 s.

**Cause.** A download was fsynced every 16 MiB, but that was skipped while the last fsync ran, and nothing held the download back. What waited to be written grew without bound, and the log's fsync queued behind it.
Resuming a download wrote its whole file again with no fsync at all.

**Fix.** The fetcher counts what is written and not fsynced, over all its downloads. At 16 MiB it fsyncs them, and at 32 MiB it asks for nothing until an fsync ends. A resumed file is fsynced as it is rewritten.

**What failed.** A bound for each download. Downloads take turns, so twenty of 5 MiB were all nearly complete before the first was fsynced.

**Test.** `downloads_wait_for_a_disk_that_is_slower_than_the_link` in `crates/payload`.

**Cost.** Many payloads of a few megabytes at once are now often fsynced twice. Downloads with less than 1 MiB unsynced are not counted until they are complete.

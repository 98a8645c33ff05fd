# Under a quota, one upload stopped every space

**Found by** a model testing platforms.

**How it showed.** A 150 MiB file went to nodes with quotas of 100 MiB. Each kept 99 MiB of it, and small writes in another space were unsaved two minutes later.

**Cause.** Remains were cleared only when the file system said that it was nearly full. A quota shows only as a failed write.

**Fix.** When a payload's write finds the disk full, the node removes what it has of it, and all remains of other uploads. A failed write of the log clears remains too.
The node then takes nothing longer than half of what did fit, for as long as keeps the wasted traffic to 256 KiB/s.

**Tests.** `payloads::uploads::the_remains_of_an_upload_give_way_to_small_writes…`, and `a_download_that_gives_way…` in `crates/payload`. A first scenario, with an upload larger than the quota, passed without the fix:
the simulated disk has no files with gaps, so the very first write failed.

**Cost.** After a quota is raised, that upload can wait up to an hour, or until a restart. Payloads that each fit [needed more](many-uploads-use-up-a-quota.md).

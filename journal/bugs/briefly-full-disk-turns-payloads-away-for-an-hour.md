# After a disk was full for 3 s, its node turned large payloads away for minutes

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** Another program filled two owners' disks for 3 s, 70 MB into an upload. With 2 GB free again, the upload waited 289 s. From 900 MiB on, it would have been an hour.

**Cause.** Any write that found no room was taken for [a quota](upload-over-a-quota-stops-every-space.md), which is believed for a while because finding it again wastes an upload.

**Fix.** A limit is believed only if the disk does not show as full. The node looks before it removes the upload, and remembers a full disk for 2 s, since the next failed upload would see the room that the first has given back (`payload/src/fetcher/budget.rs`).

**Test.** `a_disk_that_showed_as_full_takes_long_payloads_again…` in `crates/payload`.

**Left.** A disk that is freed between the failed write and that look, which is mostly in the same turn, still passes for a quota.

**Cost.** None.

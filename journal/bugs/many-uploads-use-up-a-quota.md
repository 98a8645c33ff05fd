# Many uploads used up a quota, and then nothing was saved

**Found by** a model testing platforms, as what was left of [one upload over a quota](upload-over-a-quota-stops-every-space.md).

**How it showed.** 600 files of 256 KiB went to nodes with quotas of 100 MiB. Afterwards no small write was saved in any space.

**Cause.** Payloads leave a disk its headroom, going by what the file system says is free. A user's quota, or one of btrfs, is not in that figure.

**Options.**

| option | why not, or why |
|---|---|
| Ask for the quota | Each file system has its own call, some need root, and NFS may not tell at all |
| Try `fallocate` for the headroom before each payload | It takes the room from the log meanwhile, and btrfs gives it back only at its next commit |
| Delete payloads once the limit is met | They may be second copies |
| **Keep a file that holds the room** | Chosen, as on a device |

**Fix.** No payload gets its name unless `payload-reserve` is there, with 12 MiB of noise (`payload/src/reserve.rs`). A failed write of the log or the index removes it. Failing to make it again is a full disk like any other to the fetcher, so that needed no new state.

**Test.** `payloads::uploads::many_payloads_that_each_fit_leave_room…` in the simulator's scenarios.

**Cost.** 12 MiB on each node that has had a large payload, and their write before the first. The small write that meets the quota waits about half a second. A disk with under 48 MiB to spare gets no reserve.

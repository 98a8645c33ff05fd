# A write that failed is saved

**Found by** models testing the device, the library and the platform.

**Symptom.** Writes that were answered 507, 500 or `closed` turned up on other devices, so a retry doubled them.

**Cause.** Four causes. Any failed job failed the waiting writes, a merge too. The withdrawal read the durable mark again, and kept what had become durable meanwhile. It ran as ordinary sync work, so it was skipped or rolled back if a read failed. And closing, or a callback's panic, dropped the waiters without it.

**Fix.** Only an fsync of the commits fails a write, and one reading of the mark decides both ways. The withdrawal is a commit that reads nothing and is exempt from the store's limit. It also takes the write's key, and any place on the refused list. Closing and aborting use it too, and a callback's panic stops the device cleanly.

**Left.** If the disk fails an fsync and then takes no write until the process ends, the write may be there at the next opening. Nothing can record its failure on such a disk, and giving no answer would be a hang.
No order of writes helps. Whichever is the last that decides a write, it can reach the disk and still be reported as failed, and the disk is then just as it is after a confirmed write and a crash. The same holds for a refusal that the disk does not take.
`outcomes::a_failed_write_is_gone_even_if_the_disk_then_takes_no_write` is expected to fail.

**Test.** `outcomes::a_flush_that_fails…` and `a_failed_write_is_gone…` in `crates/replica`; `lifecycle::exactly_the_writes_that_succeed…` in `crates/device`.

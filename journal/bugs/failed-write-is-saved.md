# A write that failed is saved

**Found by** models testing the device, the library and the platform.

**Symptom.** Writes that were answered 507, 500 or `closed` turned up on other devices, so a retry doubled them.

**Cause.** Four causes. Any failed job failed the waiting writes, a merge too. The withdrawal read the durable mark again, and kept what had become durable meanwhile. It ran as ordinary sync work, so it was skipped or rolled back if a read failed. And closing, or a callback's panic, dropped the waiters without it.

**Fix.** Only an fsync of the commits fails a write, and one reading of the mark decides both ways. The withdrawal is a commit that reads nothing and is exempt from the store's limit. It also takes the write's key, and any place on the refused list. Closing and aborting use it too, and a callback's panic stops the device cleanly.

**What that left.** The write came back if the disk took no write after its fsync, or if both copies of the withdrawal were damaged.
For the first, "failed" was the wrong answer, and is now given only once the withdrawal is durable: see [the decision](../unconfirmed-calls.md).
For the second, the withdrawal is fsynced in both copies and asks for a flush, which drops the write's commit and its record together.

**Cost.** One flush for each failed fsync that had writes waiting. It is left out on a full disk. Until that flush, damage to both copies of the withdrawal can still bring the write back.

**Test.** `outcomes::a_flush_that_fails…` and `a_failed_write_is_gone…` in `crates/replica`; `driver::commits::tests` and `lifecycle::exactly_the_writes_that_succeed…` in `crates/device`.

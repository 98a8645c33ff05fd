# A write that failed is saved

**Found by** models testing the device, the library and the platform.

**Symptom.** Writes that were answered 507, 500 or `closed` turned up on other devices, so a retry doubled them.

**Cause.** Four causes. Any failed job failed the waiting writes, a merge too. The withdrawal read the durable mark again, and kept what had become durable meanwhile. It ran as ordinary sync work, so it was skipped or rolled back if a read failed. And closing, or a callback's panic, dropped the waiters without it.

**First fix.** Only an fsync of the commits fails a write, and one reading of the mark decides both ways. The withdrawal is a commit that reads nothing and is exempt from the store's limit. It also takes the write's key, and any place on the refused list. Closing and aborting use it too, and a callback's panic stops the device cleanly.

**What that left.** The write came back if the disk took no write after its fsync, or if both copies of the withdrawal were damaged.
For the first, "failed" was the wrong answer, and is now given only once the withdrawal is durable: see [the decision](../unconfirmed-calls.md).
For the second, the withdrawal is fsynced in both copies and asks for a flush, which drops the write's commit and its record together.

**Cost.** One flush for each failed fsync that had writes waiting. On a full disk it waits for room. It used to be left out there for good.

**What was still left.** Until that flush, damage to both copies of the withdrawal could still bring the write back. A restart on a full disk forgot that the flush is owed.

| attempt | outcome |
|---|---|
| Flush on a full disk too | Tried, and the test still failed: a flush needs room for all writes since the last, and the reserve has 1 MiB. |
| After a lost commit, doubt the writes just before it | Not built. Nothing that is left tells a lost withdrawal from any other lost commit, so each would send confirmed writes to the refused list. |
| Blank the write in the log before the next fsync | Not built. A flush or an fsync that is under way has the old bytes, and two versions of a record that are written at once make a torn one that counts as durable. |
| Keep more copies of the withdrawal | It would only take more damage. |

**Fix.** Nothing is withdrawn. A write whose fsync has failed is never called failed: the next fsync makes it durable, or it is `unconfirmed`. [The decision](../unconfirmed-calls.md) has the reasons.

**Test.** `outcomes::a_write_whose_fsync_fails_stays…` and `a_flush_that_fails…` in `crates/replica`; `driver::commits::tests` and `lifecycle::exactly_the_writes_that_succeed…` in `crates/device`.

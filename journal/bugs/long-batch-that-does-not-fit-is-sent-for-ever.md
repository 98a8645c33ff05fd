# A long batch whose payloads did not fit was sent again and again

**Found by** a model testing the fixes to nodes.

**How it showed.** A batch had 1,000 records of 3 KB, and two payloads for which no node had room. The device sent 3 MB every 20 s, for good.

**Cause.** The first guess was that nodes forget a batch when they turn it away. They keep it. But each try goes to the next owner, and the device asked how much an owner has only if that was the last one that it had tried.

**Fix.** A batch that is set aside always begins with that question (`replica/src/upload/parts.rs`).

**Left by the fix,** and found by a model that checked its record of requests: a batch of under two frames was still offered whole, which came to 1 to 4 GB a day. The simulator found it too, with seed 42371. Now any with over 1 KiB of records goes in parts once it is set aside.

**Tests.** `dead_ends::a_long_batch_whose_payloads_do_not_fit_goes_to_each_owner_once` and `so_does_one_that_fits_in_a_frame`.

**Cost.** A round trip for each such try.

# The check of the promises waits for a disk that has room to be full

**Found by** CI, once, after several runs had passed. With the fault played five times in a row it showed in one of three runs.

**How it showed.** `fill_all_disks` leaves no room on all three owners, and writes until the first says `instep_storage_full 1`. That owner never did.

**Wrong guess.** The room that nodes keep for batches of payloads had just changed, so that was suspected first. It plays no part.

**Cause.** The check was wrong. The first owner had freed 48 KiB after its disk was cut to size. The other two filled before it, so saving stopped, as it must, and it got no more to write. All that it said was true: its disk was not full, and `/readyz` named the co-owners.

**Fix.** The three disks are still cut at once. The first wait ends when the first owner is full, or both others are. Then the second gets room while the first has none, and the first must say that it is full, as before.

Accepting any two full owners would have been shorter, but then no run would need the first to say anything.

**Test.** `.ci/steps/56-promises-disks`.

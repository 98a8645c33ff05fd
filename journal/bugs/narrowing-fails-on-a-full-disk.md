# Narrowing fails for good on a full disk

**Found by** a model testing the device's store.

**Symptom.** 507 on each try, with 1.5 MB of the type pinned, or after the app had joined at each of several starts.

**Cause.** Narrowing writes pinned content anew before it frees anything, and the reserve is 1 MiB. And every `select` counted as a step that frees room, so joining gave the last of the reserve to ordinary writes.

**Fix.** An unchanged selection writes nothing, and only one that drops a type may take the reserve. If pinned content does not fit, it is dropped too, and comes again as pending.

**What failed.** Trying with the pins first and without them afterwards: the failed try had used up the reserve. So over 128 KiB of pinned content is tried only without the reserve.

**Cost.** Such pinned objects cannot be read until the device is online again.

**Test.** `full_disk` in `crates/replica`.

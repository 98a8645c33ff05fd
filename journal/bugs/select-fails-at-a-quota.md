# `select` fails on a device at its quota

**Found by** `device_disk/commands_fail_on_a_device_at_its_quota` in checks/bugs, before any release had the one reserve.

**Symptom.** `select` exited with "the device's disk is full" on the fifth tablet of one run.

**Cause.** At its quota btrfs may refuse to truncate a file. The reserve was then removed whole, whatever the write was for, and ordinary writes and flushes took the room that is kept for narrowing.
It took 170 tablets to see that again. About one in twenty was left with no reserve, and the one that failed was among those.

**Fix.** The reserve is three files, which end where the shares of local writes and of flushes do. Removing one takes nothing of a later share. Of 72 tablets, none then had under 512 KiB left.

**Test.** `a_disk_that_refuses_to_truncate_still_leaves_each_purpose_its_share` in `crates/replica`, and that case.

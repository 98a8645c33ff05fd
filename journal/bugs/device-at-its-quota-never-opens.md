# A device at its btrfs quota never opens again

**Found by** a model testing full disks.

**Symptom.** Every opening failed with "the disk is full", so the unsaved writes were neither read nor offered.

**Cause.** Taking the lock truncated `.lock`, and btrfs charges for that even if the file is empty. The reserve was given up by truncating too.

**Fix.** The lock is opened as it is. If the whole reserve is needed and cannot be truncated, it is removed.

Commands still failed there, since they [overwrite `api/address`](unwritable-address-fails-every-command.md), and since closing failed if its last commit did not fit. Closing now succeeds then: each call has had its own answer.

More rarely, opening itself failed with "the disk is full". Filling 24 tablets did not show it again. Planting each thing that an opening tidies up did: a torn end of the commit log.
A write that meets the quota leaves one, and btrfs then refuses to cut it off. The cut is now left to the first write beyond that end, which fails until it has succeeded.
Giving up the reserve and opening again was turned down, since the reserve may be gone, or too small.

**Test.** `taking_the_lock_changes_no_file` in `crates/disk`. `crash::a_torn_commit_that_a_quota…` in `crates/store`. `device_disk/commands_fail_on_a_device_at_its_quota` in `checks/bugs`. Removing the reserve has no test.

**Seen again.** That case failed once more, for [another cause](narrowing-is-unconfirmed-at-a-quota.md).

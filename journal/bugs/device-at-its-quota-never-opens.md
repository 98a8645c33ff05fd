# A device at its btrfs quota never opens again

**Found by** a model testing full disks.

**Symptom.** Every opening failed with "the disk is full", so the unsaved writes were neither read nor offered.

**Cause.** Taking the lock truncated `.lock`, and btrfs charges for that even if the file is empty. The reserve was given up by truncating too.

**Fix.** The lock is opened as it is. If the whole reserve is needed and cannot be truncated, it is removed.

Commands still failed there, since they [overwrite `api/address`](unwritable-address-fails-every-command.md), and since closing failed if its last commit did not fit. Closing now succeeds then: each call has had its own answer.

**Left.** More rarely, opening itself has failed with "the disk is full", for a cause that is not known. It has not shown since: not on 16 tablets of the case below, nor on 8 whose quota was then used up by other files, half of them killed.

**Test.** `taking_the_lock_changes_no_file` in `crates/disk`. `device_disk/commands_fail_on_a_device_at_its_quota` in `checks/bugs`. Removing the reserve has no test.

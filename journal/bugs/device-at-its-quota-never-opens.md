# A device at its btrfs quota never opens again

**Found by** a model testing full disks.

**Symptom.** Every opening failed with "the disk is full", so the unsaved writes were neither read nor offered.

**Cause.** Taking the lock truncated `.lock`, and btrfs charges for that even if the file is empty. The reserve was given up by truncating too.

**Fix.** The lock is opened as it is. If the whole reserve is needed and cannot be truncated, it is removed.

**Left.** A command also overwrites `api/address`, which btrfs can refuse. More rarely, opening itself still fails with "the disk is full", for a cause that is not known. `device_disk/commands_fail_on_a_device_at_its_quota` in `checks/bugs` is expected to fail.

**Test.** `taking_the_lock_changes_no_file` in `crates/disk`. Removing the reserve has no test.

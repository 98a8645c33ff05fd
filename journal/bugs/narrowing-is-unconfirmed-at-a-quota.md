# Narrowing fails now and then at a btrfs quota

**Found by** `device_disk/commands_fail_on_a_device_at_its_quota`, in one run of CI.

**Symptom.** `select` said that the disk was full.

**Tracing it.** Over 150 tablets did not show it again, but about one in twenty was down to the last 128 KiB of its reserve. With that state forced, 3 of 40 failed, and strace showed why.

**Cause.** Narrowing drew the last of the reserve and wrote its commit. The reserve took that room back at once. An earlier write had failed, so the fsync wrote the commit again, which takes room on a disk that copies on write. As a job it could not draw that last share.

**Fix.** Until a commit that frees room is durable, the commit log may draw as far as that commit could. Other files may not, so a flush cannot take it. At first later commits could, which an existing test of the simulator found.
With the state forced, 33 of 171 tablets had failed in the end, and none of 84 did with the fix.

**Test.** `the_last_of_the_reserve_is_for_the_fsync…` in `crates/replica`, and that case.

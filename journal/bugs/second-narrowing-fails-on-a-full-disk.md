# A second narrowing fails on a full disk

**Found by** a model testing full disks.

**Symptom.** On a full disk, a user deselected a small type, and the app wrote a few more notes. Deselecting 40 MiB of photos then failed with `storage_full`, and so did `leave`.

**Cause.** A step that may free room gets the whole second half of the reserve. If it freed little, the reserve was not made again, and ordinary writes took that half.

**Fix.** While that half is given up, local writes fail unless the free room and the reserve come to three quarters of a whole reserve.

**Turned down.** Taking the half back right after the commit. The flush that follows a narrowing needs that room.

**Cost.** A device that has no reserve takes no writes with under 768 KiB free.

**Left.** A quota does not show in the free room, so writes can still take that half there. So can another program. `a_second_narrowing_works_…although…` is expected to fail for each.

**Test.** `full_disk::narrowing_works_after_one_that_has_freed_next_to_nothing` in `crates/replica`.

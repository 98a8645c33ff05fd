# A second narrowing fails on a full disk

**Found by** a model testing full disks.

**Symptom.** On a full disk, a user deselected a small type, and the app wrote a few more notes. Deselecting 40 MiB of photos then failed with `storage_full`, and so did `leave`.

**Cause.** A step that may free room got the whole second half of the reserve. If it freed little, ordinary writes or another program took that half.

**First fix.** Local writes failed while the free room was all that was left of the reserve. A quota does not show in the free room, and other programs never asked.

**Fix.** A step [draws only what it lacks](../room-for-a-backlog.md), and the flush after it leaves 128 KiB for the next.

**Test.** `full_disk::narrowing_works_after_one_…` and `a_second_narrowing_works_…` in `crates/replica`.

# A move frees nothing on a disk that was filled twice

**Found by** CI. **Open.**

**Symptom.** Another program fills a node's disk, and then the reserve that the node gives up. A space is moved away, and its room is not back after 45 s. The node logs "the disk has refused a write" throughout. That happened in 3 of 14 runs; in the others the room was back within 2 s.

**Cause.** Not traced. The node used to free such a space's large payloads first, which takes no room, but left a folder that had changes without their payloads. That was a loss, so it now packs its log first, with a second reserve. A guess is that its other writes sometimes take that room before the pack does, as [on btrfs](full-btrfs-stays-full.md).

**Test.** The case `move_frees_nothing_once_the_reserve_is_taken_too` is unchanged. It passed before that fix, and is now expected to fail.

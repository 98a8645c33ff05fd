# A node on a full btrfs stays full

**Found** on real file systems of 300 MB, one each of ext4, tmpfs and btrfs. **Open.**

**Symptom.** With all three full, a revocation and `space delete` were saved, and the nodes on ext4 and tmpfs got their room back. The one on btrfs did not, in two runs of two. In the second it logged about ten errors a second.

The cause has not been traced.

**Tried since.** `file_systems/deleting_a_space_frees_nothing_on_a_full_btrfs` in checks/bugs fills only the node on btrfs, and the other two go on. That node recovers: in 3 s with changes of 10 kB, and in 28 s with 250 bytes, once each.
Nothing was changed for it.

That case was then played with all three disks full: on btrfs with changes of 1 kB and of 250 bytes, and with one on btrfs beside two on ext4. All nodes recovered, in 5 to 9 s, once each. A tmpfs was not among them.

**Seen again.** That case then failed in a run of CI, with only the one node full. It was far behind and taking heads, and from 26 s after it had filled it logged "cannot pack the log" for want of room.
So the other owners play no part, and it is a race. Whether btrfs gives freed room back too late, or other writes take it first, is not known. Nothing was fixed: the case is unchanged, and now listed as expected to fail.

**Traced in part.** In runs that were only slow, a pack had failed while btrfs refused all writes for a few seconds, and the node then rested for 30 s. It now tries again after 1, 2, 4 s and so on,
and has [a reserve that its own other writes cannot take](full-disks-free-nothing.md). That was not enough: 3 of 25 runs still never recovered.
In the two that were watched, the node's own writes took all freed room within 2 s, the second reserve included, and it refused about ten writes a second throughout. The store grew and shrank by 6 to 9 MiB, as a flush of the index would that fails and is tried again.
Data filled the disk, not btrfs's metadata. Holding the index's jobs back while a pack waits for room is the next thing to try.

Since [a failure of the index alone gives up that reserve](move-off-a-twice-filled-disk-frees-nothing.md), the case has passed 24 times of 24, in 10 to 43 s. At the earlier rate that happens by chance once in twenty,
and the runs that were watched had another symptom. So it stays open.

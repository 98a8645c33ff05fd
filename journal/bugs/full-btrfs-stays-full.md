# A node on a full btrfs stays full

**Found** on real file systems of 300 MB, one each of ext4, tmpfs and btrfs. **Open.**

**Symptom.** With all three full, a revocation and `space delete` were saved, and the nodes on ext4 and tmpfs got their room back. The one on btrfs did not, in two runs of two. In the second it logged about ten errors a second.

The cause has not been traced.

# One damaged inode kept a device from opening

Found by a model testing durability, which flipped a bit in the ext4 inode of the outbox's second copy.

**Symptom.** The device did not open, so its unsaved write was never offered, although that had three sound copies.

**Cause.** Any failure to open a file, but for its absence, failed the opening. The error had also lost the system's number when it was given the file's name, so nothing could tell damage from a lack of descriptors.

**Fix.** Errors keep their cause. A file of the outbox that the file system refuses is passed over, if its twin opens. New records go to a new file, and the scrub moves the rest there.
Writing the file anew was the first idea, but ext4 refuses to remove or replace it. So a file that is no longer needed, and cannot be removed for that reason, fails nothing either.

**Undone.** The commit log's spare was passed over too. A model testing this fix failed one call to open it: wiping then skipped a sound file, and an erased object stayed there.
The outbox has no such trouble, since its files are deleted whole.

**Second fix.** Any other file of the index or the content gets a second name, `NAME.again`, which is made durable first. The store finds the file missing, and mends that as usual. The second name counts for as long as it exists, and an opening that can remove the original gives the name back. So a repair brings back nothing out of date, and nothing that wiping has missed.
A file of the commit log or the metadata is given up only if its twin opens, and is whole or reaches as far as all confirmed writes.

A model testing that fix lost a confirmed selection, by a power cut that also damaged the log's inode. Only writes had their second copy fsynced. Now every call has, which costs it one more fsync, and the log is not given up while its spare is known to be shorter.
A call in the midst of a busy stream still has not, so such a power cut can undo a selection, pin or pace that was set then. Copying the stream for it was tried: that takes its room twice on a short disk.

**Still open,** as that model found. Files outside the store have no second name. A damaged lock file, token, cluster file or `api/address` keeps the device from opening, and a saved large payload's keeps a `sync` from ending. `fsck` mends all.
A second name for a lock would let two programs each hold one. Nothing was tried for the others. The cases in `damaged_inodes` are expected to fail.

**Left.** The device does not open if both twins are damaged, or the only copy of a confirmed write, or a folder. `fsck` may still bring those back, and giving them up would lose writes.

**Cost.** Opening opens each file of the store once.

**Tests.** `a_device_goes_on_without_…` (two) and the one after them in `crates/store`, and the four cases `durability/…damaged_inode…`.

# One damaged inode kept a device from opening

**Partly open.** Found by a model testing durability, which flipped a bit in the ext4 inode of the outbox's second copy.

**Symptom.** The device did not open, so its unsaved write was never offered, although that had three sound copies.

**Cause.** Any failure to open a file, but for its absence, failed the opening. The error had also lost the system's number when it was given the file's name, so nothing could tell damage from a lack of descriptors.

**Fix.** Errors keep their cause. A file of the outbox that the file system refuses is passed over, if its twin opens. New records go to a new file, and the scrub moves the rest there.
Writing the file anew was the first idea, but ext4 refuses to remove or replace it. So a file that is no longer needed, and cannot be removed for that reason, fails nothing either.

**Undone.** The commit log's spare was passed over too. A model testing this fix failed one call to open it: wiping then skipped a sound file, and an erased object stayed there.
The outbox has no such trouble, since its files are deleted whole.

**Left.** A damaged inode of most other files still keeps the device from opening, with an error that names the file, until `fsck` has run. Nothing is lost.
Giving each such file a second name would cover all. But a repair can bring the first back, out of date, and every reader of a folder would have to choose rightly between the two.

**Cost.** Opening opens each file of the outbox once.

**Test.** `a_device_goes_on_without_a_copy_whose_inode_is_damaged` in `crates/store`, and the case `one_damaged_inode_of_a_spare…`. `a_device_opens_without_a_commit_log_whose_inode_is_damaged` is expected to fail.

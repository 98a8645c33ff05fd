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
A call in the midst of a busy stream was left out at first. Copying the stream for it was tried: that takes its room twice on a short disk.
Now such a call fsyncs only the note of the log's length, which shows the spare to be short, and the spare is fsynced once the stream pauses.

**Outside the store,** as that model found, a damaged lock file or `api/address` kept the device from opening, and a saved large payload's kept a `sync` from ending. Each now has a second name too.

- A payload's name stands for its bytes, so either file will do, and both are removed. With no second file the first does not count as missing, since it may be an unsaved write's only copy.
- We had held that a second name for a lock would let two programs each hold one. But an inode that fails its check does so until the repair, and one that is open is not read again, so all agree on the name.
  A failed read of the medium may pass, so it gets no second name. And the folder's lock takes one only while the key file is locked too.
- One such payload also ended each removal from its folder, so that other erased payloads stayed. The removal now goes on, and fails at the end.

The token and the cluster file get no second name, since apps and operators read them by theirs. The error names the file.

**Left.** The device does not open if both twins are damaged, or the only copy of a confirmed write, or a folder. `fsck` may still bring those back, and giving them up would lose writes.
Nor does it open without its commit log if it was killed within about 2 s of a busy stream, as another model found. The spare is short then, and nothing durable says that the rest was only received.
The note could say so, but past a mebibyte the spare lacks whole files, and telling those from lost ones is where a mistake would lose a write.

An erased payload whose inode is damaged stays until `fsck`, since the file system refuses to remove it. A node [counts such files in its status](erased-payload-stays-in-silence.md).

**Cost.** Opening opens each file of the store once.

**Tests.** `a_device_goes_on_without_…` (two) and those after them in `crates/store`, two with `damaged_inode` in `crates/payload`, the four cases `durability/…damaged_inode…`, and `damaged_inodes/…`.

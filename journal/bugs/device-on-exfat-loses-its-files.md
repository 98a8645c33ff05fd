# On exFAT a device calls sound files removed

**Found by** a model testing on odd platforms.

**Symptom.** With over 128 files, and after the kernel had dropped their inodes, reads and writes failed for good. `device init` failed there too.

**Cause.** A closed file was known by its inode number, which such file systems make up anew. `init` kept a key with a rename that spares a file, or else a link, and exFAT has neither.

**Fix.** A closed file with another number is the same if it has the size and time that it was closed with. `init` takes the name first where it has to.

**Test.** `a_closed_file_is_known_under_a_new_inode_number…` in `crates/disk`. `init` was checked on exfat-fuse only.

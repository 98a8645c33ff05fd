# Spaces close after a mere restart, on some file systems

**Symptom.** Nodes say "this folder is a copy" although nobody has copied it. Two of them close their spaces until `cluster open`.

**Cause.** The mark `born-…` names its own birth time, and any other answer counted as a copy. Three things give another answer.

| where | what | fix |
|---|---|---|
| overlayfs | Renaming a file of a lower layer copies it up, with a new time. The start had put the old time in the new name, so the *next* start saw a copy. | A start makes a new mark, and renames the old one only if that fails. |
| btrfs | A file that is recovered from its log can have the time zero. It did not on Linux 7.3, where this was tried. | Zero counts as no time. |
| musl | Rust's standard library calls `statx` only on glibc, so a static build saw no time beside a mark that a glibc build had left. | `statx` is called directly. No time is no evidence. |

The mark `born-elsewhere`, which a start leaves once it has seen a copy, needs no time. It is fsynced just before a possible power cut, so it is the very file that btrfs may recover without one.

**Cost.** A folder that is copied to a file system without birth times is no longer noticed by its mark. The manual already asks for `--recover` there. A start makes one more fsync.

**Test.** `file_systems/restarts_on_overlayfs_close_a_space` in checks/bugs, which 0.8.0 fails, and `a_mark_whose_time_the_file_system_does_not_give…` in `crates/node`. No musl build was run.

# An app overwrites the next opening's writes once `.lock` is removed

**Found by** a model testing the clients.

**Symptom.** Somebody removed the empty `.lock` of an idle app's folder. Ten `instep put` then opened the folder and exited with 0. The app wrote what it received over their commits. All ten were gone, and `verify` said "sound".

**Cause.** The first process noticed the loss of its lock only at an fsync or a call by path. It went on writing through the files that it had open.

**Fix.** Each write and truncation first looks at the folder's `.lock`, through the folder's own descriptor, and fails if that is another file.

| other option | why not |
|---|---|
| lock the folder itself as well | any user who can list the folder could then keep its owner out, and NFS refuses such a lock |
| fail a write whenever the claim fails | a write that has failed because its folder was moved must still be withdrawn there |

**Again.** A process that was stopped between that look and its write, for as long as the removal and another's opening took, still made that one write. No look can close that gap, so the second opening has to fail.
A device now locks `device.key` as well, which only its owner can open and nobody takes for stale. A key that is missing or cannot be locked does not keep the folder from opening.
The test is `a_device_whose_lock_file_was_removed…` in `crates/cli/tests/device`.

A node's key is not in its folder, so a node locks `ledger-0` (`a_node_whose_lock_file_was_removed…` in `crates/cli/tests/reshaping`).

**And again.** A start that had to make that file anew, after its loss or at the upgrade on btrfs, held no lock on it. A model testing suspected bugs started a second node in such a folder, and showed no loss.
The disk now locks whatever file gets that name while it holds the folder (`a_file_that_is_made_or_replaced_under_the_lock…` in `crates/disk`).

**Cost.** One `fstatat` for each write.

**Test.** `a_holder_whose_lock_file_was_removed…` in `crates/disk`.

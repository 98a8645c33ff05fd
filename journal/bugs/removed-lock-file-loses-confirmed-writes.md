# An app overwrites the next opening's writes once `.lock` is removed

**Found by** a model testing the clients.

**Symptom.** Somebody removed the empty `.lock` of an idle app's folder. Ten `instep put` then opened the folder and exited with 0. The app wrote what it received over their commits. All ten were gone, and `verify` said "sound".

**Cause.** The first process noticed the loss of its lock only at an fsync or a call by path. It went on writing through the files that it had open.

**Fix.** Each write and truncation first looks at the folder's `.lock`, through the folder's own descriptor, and fails if that is another file.

| other option | why not |
|---|---|
| lock the folder itself as well | any user who can list the folder could then keep its owner out, and NFS refuses such a lock |
| fail a write whenever the claim fails | a write that has failed because its folder was moved must still be withdrawn there |

**Left.** A process that is stopped between that look and its write, for as long as the removal and another's opening take, still makes that one write.

**Cost.** One `fstatat` for each write.

**Test.** `a_holder_whose_lock_file_was_removed…` in `crates/disk`.

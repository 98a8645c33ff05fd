# A backup that is restored after the others brings back a space that is not closed

**Found by** a model testing the fixes to restores.

**Symptom.** All nodes were lost. One was started empty, and given its backup only after the others had recovered. That had a space which theirs lacked. `open` opened it unlisted, or it came back open if `open` had run, and a revoked device saved.

**Cause.** One node's loss closes nothing, and a returning space was closed only if a device brought it.

**Fix.** A node with a loss names the edits that created its disk's spaces, ahead of any record or copy. An owner that lacks one closes that space by name (`restore/returning.rs`). It does so only if the cluster has been closed before,
or the backup shows that this owner's first start was none. Otherwise it is merely behind, and one restored node must close nothing.

A closure can thus have a loss for each space, and only 400 opened ones were remembered. With more, the nodes closed each other again for good. They now remember 65,536.

| other option | why not |
|---|---|
| close all that a backup from before the last closure has | restoring one node from an old backup would stop its spaces |
| close when a creation arrives from a restored peer | it also passes on what it has just read, and copies go another way |

**Cost.** A space also closes if one owner is restored from a [late](../late-backups.md) backup while another has been away since before that space was created.

**Test.** `the_spaces_that_a_late_backup_brings_back…` and `a_cluster_opens_although_hundreds…` in `crates/node/tests/cluster/recovery/closures.rs`.

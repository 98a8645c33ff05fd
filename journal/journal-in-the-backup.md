# The journal goes into the backup

**The problem.** The journal was only in the cluster's folder. A restore from an old copy of that folder, or from the key alone, repeated none of the later revocations, erasures and cutoffs.
The backup's machine often has a read-only copy, and should need no journal. And whoever can write to a backup must not gain by it: an entry can make its device an admin.

**Chosen.** Commands sign the journal and hand it to three nodes, and the backup fetches it. [Restoring](../docs/internals/restoring.md#copies-of-the-journal) has the format.

| how it travels | bytes for one more entry | why not |
|---|---|---|
| the whole journal with each command | all, which is 7.5 MB at 20,000 revocations | the total grows with the square of the journal, and a bucket would get each version |
| each file signed apart | its own few hundred | a deleted file in the middle goes unnoticed, and pruned cutoffs could never leave |
| in the nodes' ledgers | | the ledger is written each second, and holds the node's outputs |
| as changes in a space | | it would share the fate of that space in a restore, and could not be read before the restore that needs it |
| **a chain of pieces, whose last is replaced while it is short** | under 17 KiB | chosen |

A command still lists the names in `journal/`, as it always did to find the next number. It reads old files only if one has been removed, and in `repair`, `restore` and `open`, which read them anyway.
With 20,000 files, the first handing over and a backup took 0.5 s together. A `space revoke` then took 75 ms, against 46 ms with a short journal. That is one run of a debug build on a busy machine, and it listed the names once more than it does now.

**Wrong guesses, found on paper.**

- *One id for each folder is enough.* Folders are copied with their ids. Two that both go on would take turns at replacing each other's copy. So a copy takes a new id. The nodes cannot always tell it to: after a rebuild they know nothing. So the folder's birth time and the backup's number count too.
- *Merge by time.* A folder whose clock was a year ahead would then end a later revocation with an old reinstatement, which is worse than no merging. Now only a copy that has the revocation ends it.
- *A merge is a union.* The manual tells the operator to take an unwanted deletion out of the journal, and the backup's older copy would bring it back. So a copy names what was taken out.
- *Remember how far each copy has been merged, by its files' numbers.* A file that is deleted by hand frees its number.

**What is left.** A newer copy can be deleted from a backup without a trace, so `open` needs `--accept-loss` where there is no local journal. Between two folders' rules or roles, their clocks decide.
With over 32 folders the oldest copies go. After a change of the map, the new keepers have nothing until the next command or `repair`.

**Tests.** `journals` in the simulator, with crashes of nodes, commands and the backup's disk. `journal::copies` in `crates/backup`. `journal::a_restore_repeats_a_revocation_that_only…` and `with_only_the_backups_copy…` in `crates/cli`.

# A space that a restore under 0.7.0 had lost comes back open

**Found by** a review, and shown by a test. A cluster was restored and opened under 0.7.0, and then upgraded. One node was then restored from a newer backup of 0.7.0, which had a space that the cluster lacked. That space was served at once, with the members of the backup's time.

**Cause.** A backup is [late](../late-backups.md) if it has missed an opening, and 0.7.0 kept no record of openings. So the owners took themselves to be merely behind. Nor did they ask for the backup of a removed node.

**Fix.** A node that is upgraded with its data kept counts the upgrade as an opening. A restored one does not, so its backup is late in an upgraded cluster.

**Open,** found by a model testing the fix. A folder that was only moved at the upgrade counts as late too, and closes a space that another owner has yet to hear of, until `cluster open`.

| considered | why not |
|---|---|
| a folder is not late if it has the boot that a peer remembers | that was tried, and [let a revoked device in](two-late-backups-vouch-for-each-other.md) |
| the owner first reads the third one | it would have to keep the backup's records out meanwhile, for all their spaces |

**Cost.** Such a backup hands over all that its node no longer owns, and a removed node's is listed until `cluster open`. One that adds nothing closes nothing, unless an owner has been away since before one of its spaces was made.

**Tests.** `upgrades::a_space_that_a_restore_under_0_7_0_has_lost…` and `a_folder_that_is_moved_at_the_upgrade…`, which is expected to fail, in `crates/node/tests`.

# Telling an older folder from one that has gone on without a deletion

**Problem.** A space can lack a deletion of the journal for two reasons. Its folder is older, and the deletion has to be repeated. Or disks were rolled back, devices went on saving, and a repeat would delete their work.
For a node's folder, only the times in its changes told the two apart. So one tablet's fast clock kept expired objects. And `cluster open` did not ask at all, since a running node does not tell those times.

**Chosen.** The entry of a cutoff or of a space's deletion has the length that each owner's log had reached, in each of its last 32 boots. A boot's id is random, and a rolled-back disk starts with a new one.
So a log that ends within those lengths has nothing from after the deletion, whatever any clock says.

| who lacks the deletion | is older if | otherwise |
|---|---|---|
| a node's folder | its log ends within the entry's | since 0.11.0 it has gone on if it has reached a boot that the entry lacks. Otherwise the times of its changes decide, as before. They now also count against another source's cutoff |
| a closed space | each owner's log did when that node found its loss, or was empty. What a restore has added must have been judged against that entry | it counts as having gone on. The cutoff leaves the journal, and the deletion of the space is refused until the operator repeats it |
| a backup | its last run is | |

| option | why not |
|---|---|
| the node's clock in its ledger, as a cap on its changes' times | one slow node would then cause a loss, where one fast tablet only caused a skipped expiry |
| the files' times | a copy renews them or not, as its tool likes, and they are the node's clock again |
| the latest time that the signer had seen in the period | a fast tablet would hide real writes for as long as it is ahead |
| the order of the log, by which a change before an admin's edit is older than that | it clears only the writes from before the rule |
| have `open` show the deletion, and repeat it at the second try | scripts try twice |

**What a tester found.** Empty logs cleared a space that a restore had filled since. If the journal was copied in after that restore, `open` deleted a rescued space. `restores.json` now has the entries that each space's sources were found to be older than.
A space that `space revoke` had made again ahead of its restore counted as open since the rebuild, and so lost its cutoffs. Empty logs now clear that too.

**Cost.** A deletion asks its three owners once more, and its entry grows by about 30 bytes for each boot.
An entry of 0.9.0 has no lengths, and neither has one that was made beside nodes of 0.9.0 or an absent owner. After folders are put back, the operator then runs `space delete` or `cluster expire`. So it is if the space has moved since.

**What is left.** A fast clock still counts where the entry has no length for that folder. That keeps data, and says so.

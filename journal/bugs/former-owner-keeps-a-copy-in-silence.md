# A former owner keeps its copy of a space, and does not say so

**Found by** seeds 9888, 19926, 34681 and 47425. At first only the status was fixed.

**Symptom.** A node that no longer owned a space kept its erased objects for good, and `former_spaces` was 0.

**Cause.** A node drops a space only if it sees a change of map end with all new owners present. In 9888 one was cut off, and in the others the node came back on a disk from before the change.
The status counted only the copies that the ledger lists, and these were still in the index.

**Wrong guess.** That the search for dead records had missed a file. The node had never heard of the purge.

**Fix.** The status counts those too. Dropping them later would take a proof that the present owners have all of the copy, and a former owner need not even have a link to them.

**Again.** A model testing suspected bugs showed an erased photo, an expired one and a deleted space staying there, after one clean stop during a move. The node's driver now asks the present owners for their status every 15 s, as the status page does.
Once all three are current under the same map, the node drops its copy. If the space closes first, the copy may be the last, so it is listed and kept like a backup's.
The first version forgot a node that is down from before such a loss until after the opening, which would have dropped the only copy. It now keeps all.
A model testing the fix then showed the same for a node that was paused, and heard the owners before its peers. So each owner also names the losses that it knows of, and counts only if the node knows them all. That takes upgraded owners.
The same model showed it for a loss that the node had heard of under 0.9.0. So at its upgrade, a node keeps all its old copies if the cluster has ever been opened after a loss.
Fetching the deletions themselves would also work beside a dead owner, but takes a log that follows a space without owning it.

**Beside an absent owner** the copy still stayed. Owners now say whether the space has deletions, and if so two current ones are enough. They have all that is saved, which is the promise.
Dropping on any two would give up a third copy for nothing. So only a space that has had an erasure or an expiry pays that: until the absent owner is back, it has two current copies and no old one.
The first version compared counts of deletions. A model testing it showed that those differ between nodes, after an expiry or a move back (`counted_deletions/…`).

**Left.** A former owner that starts while one of its peers is down asks nobody, since it cannot yet tell whether its own folder is from a backup (`…that_returns_while_an_owner_is_down`, expected to fail). The copy also stays while two owners are away or lack a payload, or the space has lost one for good. Quarantined logs and removed nodes keep theirs on purpose, since they may have the only copy of other changes.
A removed node is sent nothing more, and may be switched off, so no erasure can reach it. Quarantined logs have [their own entry](quarantined-log-keeps-erased-objects.md).

**Test.** `a_former_owner_that_was_away_keeps_and_counts_its_copy…`, two in `recovery::moved_spaces`, and the cases `suspected/a_former_owner_keeps_…` and `last_copies/…`.

# A former owner keeps its copy of a space, and does not say so

**Found by** seeds 9888, 19926, 34681 and 47425. **Fixed** in the status. The copy stays, as it is meant to.

**Symptom.** A node that no longer owned a space kept its erased objects for good, and `former_spaces` was 0.

**Cause.** A node drops a space only if it sees a change of map end with all new owners present. In 9888 one was cut off, and in the others the node came back on a disk from before the change.
The status counted only the copies that the ledger lists, and these were still in the index.

**Wrong guess.** That the search for dead records had missed a file. The node had never heard of the purge.

**Fix.** The status counts those too. Dropping them later would take a proof that the present owners have all of the copy, and a former owner need not even have a link to them.

**Test.** `a_former_owner_that_keeps_its_copy_says_that_no_erasure_reaches_it`.

# A put that has outlived its claim changes a saved sign-off

**Found by** a model testing changes of map, and by one that followed up suspected bugs, on real processes.

**Symptom.** An owner crashed with a first put in its log alone. It was refilled, or the space moved away, and another tablet saved that name. Then the earlier disk came back, by a start or by `cluster restore`, or the space moved back. The two puts were merged.

**Cause.** The claim had been forgotten, and nothing checked a logged put again. An unsaved deletion could come back in the same way, and take all that was saved since.

**Fix.** [A stream names such records first](../claims-to-names.md#records-that-outlive-their-claims), and a follower that has gone on without one makes the shipper quarantine its log. A restore sends a folder's unsaved first puts last, and owners refuse those whose names are taken.

**Cost.** Such a node refills. A folder knows what was saved only up to its last second, so a put from that second loses to a rival unless a second node's folder has it. The restore then fails and names it.

**Wrong guesses,** found by a model testing the fix. The restore left out that put's whole batch, with 20 saved sign-offs. A follower objected to a deletion only once it had recovered, so none did after a power cut. And a former admin's grant was not named at all.

**Test.** `claims::an_earlier_disk_brings_back_no…` in the node, and the cases `a_saved_sign_off_changes…` and `…slept_through_two_moves`.

## An owner that lacks the saved put

It took the rival, since it saw none. Now a shipper says whether a peer has met a boot that its disk lacks, and the follower then objects to any create-only put that it lacks. The salvage takes that put back only if it may be a last copy.

Asking both co-owners before shipping was thought through and not built. One of them can log a rival just after its answer, and a dead one would hold up the shipper's other groups.

At first any sign of loss counted. The simulator then had a node quarantine a sound log, since it was still recovering another group when it crashed with a new put.

**Cost.** A node on an earlier disk refills if a co-owner lacks a create-only put of that folder's last second, and is not just reading it from the third.

**Test.** `claims::an_owner_that_lacks_the_saved_put…` in the node.

## A later claim lets a deletion in

**Found by** a model running the case `forgotten_cutoff_deletes…`, which failed once in six runs. A follower spared a lapsed deletion if it knew any claim by the shipper in that type. The refilled node had just made one for the lift, most likely, and the follower had not yet forgotten it.
Once a peer has met a later boot, the follower now objects whatever claims it knows. At first only its own request counted for that, which fails if the shipper has pinged it before. `claims::a_later_claim_of_its_owner…` in the node shows that path. The case's log does not prove that it was the one taken there.

## A sleeper that restarts

**Found by** reading. A node named its unsaved deletions after a sleep only until its next start. Restarted just after it had heard of the map, it shipped the deletion of a space that had been in use since.
The ledger now has where the log ended at the sleep. The test is `claims::a_node_that_has_slept_through_two_moves…`.

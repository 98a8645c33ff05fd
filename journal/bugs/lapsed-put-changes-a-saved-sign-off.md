# A put that has outlived its claim changes a saved sign-off

**Found by** a model testing changes of map, and by one that followed up suspected bugs, on real processes.

**Symptom.** An owner crashed with a first put in its log alone. It was refilled, or the space moved away, and another tablet saved that name. Then the earlier disk came back, by a start or by `cluster restore`, or the space moved back. The two puts were merged.

**Cause.** The claim had been forgotten, and nothing checked a logged put again. An unsaved deletion could come back in the same way, and take all that was saved since.

**Fix.** [A stream names such records first](../claims-to-names.md#records-that-outlive-their-claims), and a follower that has gone on without one makes the shipper quarantine its log. A restore sends a folder's unsaved first puts last, and owners refuse those whose names are taken.

**Cost.** Such a node refills. A folder knows what was saved only up to its last second, so a put from that second loses to a rival although it may have been saved.

**Test.** `claims::an_earlier_disk_brings_back_no…` in the node, and the cases `a_saved_sign_off_changes…` and `…slept_through_two_moves`.

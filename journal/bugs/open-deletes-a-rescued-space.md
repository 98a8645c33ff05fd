# `cluster open` deletes a rescued space, with all that was saved in it since

**Found by** a model testing the operator's tools.

**Symptom.** A space was deleted, the disks were rolled back, and a tablet saved 20 orders. Two owners later lost their disks. `cluster open` repeated the deletion, and exited with 0.

**Cause.** Only `cluster restore` asked whether a space had outlived a deletion. Even that took a closed space to be as old as its last opening.

**Fix.** Both commands ask, and a closed space counts as older only [if its owners' logs show it](../dating-by-logs.md). The same goes for cutoffs.

**Cost.** Where the logs cannot show it, the operator has to delete the space again, or run `cluster expire`.

**Test.** `timelines::opening_repeats_a_deletion…` in `crates/cli`, and the cases `open_deletes_a_rescued_space…`.

# Known issues that became limits

**The problem.** 0.10.0 listed 39 open bugs. Work on several had stalled, since each attempt only traded the bug for its opposite, and added a mechanism.
A model that had written none of the arguments tried to refute each claim that there is no fix. These held. Each expected failure became a passing test of the warning and the way out.

| limit | why no fix exists | test |
|---|---|---|
| Old nodes save apart | Two owners that are cut off hear just what they would if the rest were down, and must then save. Only a lease from outside differs, and all saving would depend on that | `what_nodes_of_a_lost_map_save_apart…`; `rebuilding/what_old_nodes_save…` |
| A snapshot of memory | Behind a partition that begins at the snapshot, a copy hears just what its original would | `twins::what_a_snapshot…` |
| All disks rolled back | Their bytes are those of a power cut | `snapshots_that_are_all_rolled_back…` |
| A replaced key | Nothing that those nodes have names the replacement. They could serve no peer until the operator opens, but then no restore could heal a node. The key reads only what it could read at the time of the backup | `with_a_cluster_file_of_their_own_time…` |
| A writer holds back an expiry | It gains nothing by that: it can as well fill the disks with new objects | `a_writer_that_feeds_the_undated_period…` |
| A disk that stays full | No program can keep room from one that takes it all | `one_beside_a_program_that_takes_all_room…`; `file_systems/a_node_on_a_full_btrfs…` |
| A former owner; a quarantined log | The copy may be the last of a saved change, and nothing is removed on an inference | `counted_deletions/erased_photo_stays_unnamed…`; `salvage::another_object_that_is_erased…` |
| A device's refused write | It is the device's own unsaved work, and the purge has expired. Keeping 8 bytes of each erased id in the cutoff would fix it, at a cost to every device for good | `erasure::after_the_nodes_have_been_refilled…` |
| Five waits | Each is safe, takes two or more faults, and ends by itself or by one named step | beside their triggers |

**What testing the ways out found.** Two claims were too wide.

- *A snapshot of memory* needed no partition at all. A peer showed the node that it had gone back within its boot, and it noted the loss but stayed whole, so with the third owner it answered without a saved change.
  It now restarts. The first two tests of that passed without the fix, since three seconds with the peer were enough to read the change back. Cutting that peer off right after the greeting shows it.
- *Discarding the refused write* did not remove its bytes, although the README gave that as the way out. They stayed in the outbox's files beside other live records. A discard in an expired period now wipes those files.

# A device is never sent the new map

**Found by** a model testing changes of the map, and one testing the cluster's folders.

**Symptom.** A tablet that only received was cut off for good once all the nodes that it knew had gone. So was one whose cluster file had a draft that lost to a rival of the same version.

**Cause.** Nodes sent the map only in answer to a request, and both sides compared versions alone.

**Fix.** A node sends each new map to all connections that have a session, 128 at each flush. It also sends its map with every redirection to the owners. A device that goes by its file takes a rival of that.

**Noticed.** The first version asked for a flush even with nobody to tell, so also at each start. That shifted the simulator's timing, and two scenarios missed their bounds:
`rings::nor_does_a_sync_on_nodes_that_are_three_times_as_slow` (4.3 s for 3) and `aging::a_long_history_is_joined…` (8,218 reads for 3,000). So those hold for their seeds' timing, and not for every timing. [Both are traced](two-scenarios-hold-only-for-their-seeds.md).

**Test.** The cases `reshaping/connected_tablet_is_stranded…` and `cluster_folders/a_tablet_that_was_set_up_with_a_draft…`.

# A separate cluster that is rebuilt passes for the real one

**Found by** a model testing backups on real processes of 0.9.0.

**Symptom.** A cluster from `rebuild --separate` was lost and rebuilt. Its tablet did not find it, even with the new cluster file. The real cluster's devices would have taken that map for a successor of theirs.

**Cause.** A plain rebuild began from a fresh map, and so dropped the lost map's `fork`.

**Fix.** `ClusterMap::superseding` takes over the fork of the map that it supersedes. It costs nothing.

**Test.** `slips::a_separate_cluster_that_is_rebuilt_succeeds_itself_and_not_the_real_one` in `crates/cli`.

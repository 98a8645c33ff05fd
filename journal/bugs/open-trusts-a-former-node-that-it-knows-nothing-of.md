# `cluster open` trusts a former node that it knows nothing of

**Found by** a review of the change that hands over a removed node's backup.

**Symptom.** None was seen on real nodes. A node that was replaced because its key had leaked could have handed a restored cluster records of its own making.

**Cause.** The command trusted every former node that the cluster's folder did not mark as replaced. A folder that was itself restored, or a second operator's, has no mark at all.

**Fix.** Only a mark that says "removed" earns trust. With no mark, the command opens nothing and says how to give either answer. Passing over such a node would lose its backup in silence.

**Test.** `restoring::the_backups_of_removed_nodes_are_taken_in_before_the_cluster_opens` in `crates/cli`.

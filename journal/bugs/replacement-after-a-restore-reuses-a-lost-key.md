# After a restore, a new node gets the number and key of one that has run

**Found by** a model testing the operator's tools. A node was replaced after the backups, and all machines were lost. The replacement that `cluster open` asks for made the lost successor's key valid again.

**Cause.** A cluster file that is one map ahead passed for a proposal that was never chosen, whose new node is used again since it may be running.

**Fix.** While the cluster shows a loss, that node is used again only if it answers, or the same command has announced it. A new number also passes those in the cluster file, whose keys may have been deleted.

**Test.** `restoring::a_cluster_is_not_opened_with_a_key_that_was_replaced…` in `crates/cli/tests`, which used to expect the old number.

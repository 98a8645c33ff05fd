# The backup of a node that was removed before the upgrade was not used

**Found by** a model testing the operator's tools.

**How it showed.** A node was removed under 0.7.0, and after the upgrade all nodes were lost. Only that node's backup had a space's 20 objects. `cluster open` said that the node "was replaced, so its key may have leaked", and opened without them.

**Cause.** Up to 0.7.0, `node-N.removed` was empty for both a removal and a replacement. 0.8.0 wrote a line for a removal, and still left it empty for a replacement, so "not known" read as "replaced".

**Fix.** Both now write a line. Any other file says nothing, and `open` then asks, as it does without a file (`Retirement` in `cli/src/operate/cluster/proposing.rs`). A key that may have been replaced still keeps a restored map from opening.

**Test.** `restoring::the_backups_of_removed_nodes_are_taken_in…`.

**Cost.** None.

# Two guards of `cluster open` rest on marks that are easily missing

**Found by** a model testing the operator's commands on real processes of 0.9.0.

**Symptom.** A restore from the backup machine's copy of the folder was interrupted. `open` passed from the operator's copy, with 330 of 3,000 orders. It also passed with a replaced key in the map, once a second replacement had been aborted.

**Cause.** Only the folder knew of an unfinished restore. And `abort` removed a node's mark although an earlier command had made it.

**Fix.** A restore marks its beginning and its end on the nodes. A mark is kept as a closed space that cannot exist, so it needs no new message or format, and ends with the closure. While spaces are closed, `abort` keeps the mark of a replacement.

We first meant to mark each space. But a node remembers 65,536 opened losses, so a large cluster could then never have been opened. We also let any restore of all spaces end the marks of other folders. A tester then opened a half-restored space after a restore from a poorer source. So only the folder that made a mark ends it.

**Cost.** If that folder is lost, `open` needs `--accept-loss`. Nodes of 0.9.0 drop the mark after a rebuild, so this needs upgraded nodes. After an aborted first replacement in a closed cluster, the operator has to delete the mark, as `open` says.

**Test.** `slips::a_lost_space_that_a_restore_has_left_out…` in `crates/cli`, and the cases `a_second_folder_opens_a_half_restored_space` and `abort_lets_open_pass_with_a_key_that_had_been_replaced`.

# A node that has left reports a change of map for good

**Found by** a model testing the fixes of restores.

**Symptom.** `cluster open` and `replace-node` hung, and the status was never healthy, until a node that nobody listed was switched off.

**Cause.** It had learned of its removal at a stage of a later change, and a node that has left hears of no further stage.

**Fix.** It reports no change under way.

**Test.** `a_node_that_leaves_during_the_next_change_reports_none` in `crates/cli/tests/restoring`.

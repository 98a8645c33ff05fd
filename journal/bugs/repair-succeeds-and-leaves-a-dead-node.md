# `repair` succeeds, and leaves a dead node

**Found by** a model testing changes of the map, and one testing suspected bugs.

**Symptom.** It said "the map is being changed" and exited with 0 for ever: beside a cut-off node that reported a change which had ended, or while its own change waited for a second dead node.

**Cause.** `Survey::is_changing` believed any node, and any change counted as a repair.

**Fix.** A change has ended once any confirmed node is steady at its version or a later one. That also frees `abort`, `open` and `space move`. During a change, `repair` fails if a dead node stays in the next map, or if the removal of one waits for it or for a full or cut-off node. It also fails if only empty nodes answer.

**Test.** The cases `reshaping/a_cut_off_bystander…` and `suspected/repair_succeeds_for_ever…`.

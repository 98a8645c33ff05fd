# A new tablet at a stale box calls saved objects absent

**Found by** seed 16200412 of `--bundles` at 1b9e8b6f.

**Symptom.** A tablet joined at a site whose box was 7 s behind. It said `index_complete`, and so "no such object", of objects that had been saved before it joined. It did not call itself in step, and no `sync` ended.

**Cause.** Any proven beat of a box made the index complete, however old its cut. At an owner that takes a barrier from after the join. A stolen box could have had a new tablet export an empty space as whole.

**Fix.** That step is gone. The index becomes complete by the same rule as at an owner, once the cut includes the answer to one of the tablet's challenges.

**Cost.** A tablet whose first catch-up is at a box with no uplink reads all that the box has, but its index stays incomplete until an owner has answered. So `export` refuses there, and queries say that they may lack rows.
Allowing it while no owner is in reach was the other option. The answer would be just as wrong there.

**Test.** `failing_boxes::a_tablet_that_joins_at_a_box_that_is_behind…` fails without the fix.

# A conflict leaves out edits that lost, and equal sides make one

**Found by** a model that wrote an app against the manual.

**Symptom.** A tablet ticked three checks, one patch each, while the office removed the checklist. The conflict showed the last tick alone, so two lost unseen. Two tablets that removed an object and wrote the same new one got a conflict whose sides were equal.

**Cause.** A side was one patch's part for the field. That is all of a side for a plain value, but edits of an object add up. And where all sides merge, nothing compared them.

**Fix.** A side's value is put together from all the writes below the field that it has seen and that nothing has overwritten (`value/fields/sides.rs`). Sides are compared by that value. Comparing their last patches would have been wrong: two sides can end alike and differ before.

**Tests.** `conflicts::a_side_has_all_its_edits…` and `sides_that_replace_an_object…`. The second first passed for the wrong reason: one author's two equal removals are one change.

**Cost.** An edit is repeated in every side that has seen it. [An allowance](two-patches-exhaust-every-reader.md) bounds that.

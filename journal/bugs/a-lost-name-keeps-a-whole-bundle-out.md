# A lost name keeps a whole bundle out

**Found by** a model testing sites and bundles.

**Symptom.** One tablet had signed off an order offline, under a create-only name that a rival had saved. Every bundle of its sign-offs and checklists then failed with `not_permitted`.

**Cause.** The check of rights asked whether the object existed, so a lost race counted as an offence.

**Fix.** Such a batch is dead, like one of an erased object, and is left out. The check of rights no longer reads the store.

**Test.** `a_name_that_a_rival_has_taken_does_not_keep_the_rest_of_a_bundle_out`.

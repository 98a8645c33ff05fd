# A shared edit outlasts the sync that erases it

**Found by** a model testing sites and bundles.

**Symptom.** After `instep sync` had brought an erasure, a colleague's edit of that object was still in the folder, until the device was next opened.

**Cause.** Sweeps of the pouch are 250 ms apart, and closing waited only for the store's wiping.

**Fix.** A pouch that has not been swept since the last commit counts as wiping, and closing takes no pause.

**Test.** `a_sync_that_brings_an_erasure_leaves_no_shared_edit_of_that_object`.

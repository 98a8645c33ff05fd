# Colleagues fill the room for one's own bundle

**Found by** a model testing sites and bundles.

**Symptom.** A tablet that had taken 63 MiB of photos from each of two colleagues could not share one of its own, even to a file.

**Cause.** Its own statements counted towards the pouch's total.

**Fix.** They have their half beside that total.

**Test.** `colleagues_who_fill_a_pouch_do_not_keep_its_device_from_sharing`.

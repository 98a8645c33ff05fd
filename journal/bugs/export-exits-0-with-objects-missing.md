# `export` exits 0 with objects missing

**Found by** a model testing damage to a device; without damage, by a model testing the clients.

**Symptom.** 7,986 of 8,000 records when the scrub dropped entries meanwhile; 2,000 of 5,000 if the space was left and joined. A damaged index also passed for offline work if the device had as many unsaved *changes* as objects.

**Cause.** `index_complete` was read once, at the start, and the end of a list looks the same whatever has been taken from it.

**Fix.** Each page of contents says whether the index was complete before and after it was read, and the objects seen are counted against the status. A check at the end alone would miss an index that had healed by then.
Offline work is a device that has never learned the space's name, and whose every object has an unsaved change.

**Test.** `meanwhile::an_export_fails_if_objects_go_before_it_has_reached_them`. With damage: `device_damage/export_from_a_damaged_index_leaves_records_out` in `checks/bugs`.

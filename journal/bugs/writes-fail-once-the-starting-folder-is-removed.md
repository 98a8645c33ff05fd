# A device that was opened as `../d` fails once its starting folder is removed

**Found by** a model testing the clients.

**Symptom.** Every write failed with "job/../d/… was removed, moved or replaced", though `d` was untouched.

**Cause.** The path was made absolute, which keeps `..`. Nodes and read-only openings did the same.

**Fix.** The path is resolved at the opening. Messages now name the folder behind any link.

**Test.** `a_disk_outlives_a_folder_that_its_path_led_through` in `crates/disk`.

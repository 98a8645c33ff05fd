# A restore from a device's folder passes over damage to its index

**Symptom.** One file of a tablet's index was removed. The restore took 2,441 of its 30,005 changes, and exited with 0. Three flipped bytes cost 155 changes in the same way.

**Cause.** A scan of a device's store skips what it cannot read, and leaves it to the caller to ask. The restore counted only the objects whose entries it had seen.

**Fix.** It asks after reading. Such a folder is named as damaged, and the restore fails once it has taken the rest.

**Cost.** None.

**Test.** `device_folders::a_folder_whose_index_has_lost…` in the simulator.

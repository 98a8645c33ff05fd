# Free space is not measured again after a stall

**Found by** a model testing what an operator is told.

**Symptom.** After a disk had hung for 8 s, `FREE` and its metric stood still for 13 minutes.

**Cause.** The pause was 100 times the last walk of the folder, and the room shared it.

**Fix.** The room has a thread of its own, which looks twice a second. The walk pauses for 5 minutes at most.

**Test.** The case `watching/free_disk_space_is_not_measured_again…`.

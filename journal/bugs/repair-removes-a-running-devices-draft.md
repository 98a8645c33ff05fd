# A repair removes a running device's draft

**Found by** a model testing the library.

**Symptom.** A write failed, because a repair that then failed as locked had removed its payload's draft.

**Cause.** The repair gave up the folder's lock before it cleared the drafts away.

**Fix.** It holds the lock over that.

**Cost.** None.

**Test.** `device_damage/repair_harms_a_running_device` in `checks/bugs`.

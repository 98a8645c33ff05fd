# `select` fails on a device at its quota

**Found by** `device_disk/commands_fail_on_a_device_at_its_quota` in checks/bugs. **Open.**

**Symptom.** `select` exited with "the device's disk is full" on the fifth tablet of one run. In the run before, all eight passed.

The cause has not been traced. The case guarded a fixed bug until the device's store got its one reserve, so that change is the first suspect.

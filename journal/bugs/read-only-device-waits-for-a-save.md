# `wait_saved` on a read-only device waits out its time

**Found by** a model testing the library.

**Symptom.** For an unsaved change it gave `timed_out`, where the documentation says that calls which wait for the cluster fail with `ReadOnly`.

**Cause.** It began its wait without asking whether the device can connect.

**Fix.** It asks before it waits. A change that is already saved or refused still gets that answer.

**Test.** `lifecycle::a_read_only_device_does_not_wait_for_the_cluster` in `crates/device`.

**Cost.** None.

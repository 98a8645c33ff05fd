# `device run` stays up after its device has stopped

**Found by** a model testing on odd platforms.

**Symptom.** After a panic in the device, every request gave 503 and the process lived on, so no service manager restarted it.

**Cause.** Its main thread parked for good.

**Fix.** It looks once a second, and exits with 1.

**Test.** `device_run_ends_once_its_device_has_stopped` in `crates/cli/src/link`.

# An export into the device's folder is refused, but leaves a folder there

**Found by** a model testing the clients.

**Cause.** Only a path that exists can be resolved by the system, so the folder was made before it was checked.

**Fix.** The path is resolved a name at a time, as far as it exists, and checked first.

**Test.** `whole_or_error::nothing_is_written_into_the_devices_folder` in `crates/cli`.

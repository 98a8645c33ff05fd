# A failed export empties the file behind a link, or replaces the device's key

**Found by** a model testing the commands, and a model testing the clients.

**Symptom.** `export --records LINK` destroyed the old file before it failed. With `device.key` as the output it exited 0, and the device no longer opened.

**Cause.** A link was written through like a pipe, and only a folder's export looked at where it was.

**Fix.** Links are followed to the plain file, which is replaced by a draft unless it is in the device's folder. `canonicalize` would not do: it fails on a dangling link, and resolves `/dev/stdout` to a file that the shell has open.

**Tests.** `whole_or_error::a_failed_export_leaves_the_file_behind_a_link`, `nothing_is_written_into_the_devices_folder`.

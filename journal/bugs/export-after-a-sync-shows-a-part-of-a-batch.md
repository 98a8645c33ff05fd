# `ls` or `export` after a `sync` can show a part of a batch

**Found by** a review of the exceptions in the guarantees.

**Symptom.** `instep sync` closes the device on whole batches. But the next command opened it again, and it received while that ran. So a slow `export` could write a part of a later batch, and leave that on the device.

**Options.** Opening the folder read-only would forget the damage that a command finds, and could not serve other commands. Staying offline for good would hold up a `sync` that runs beside a long `export`, since that is its client.

**Fix.** A command that only shows what the device has opens it offline, and marks its requests so. The first request without that mark makes the device connect. That is another command's, or a `get` of a pending object.

**Left.** `status` and the commands that write have to connect: one reports on the connection, and a saved write leaves the outbox only when the feed shows it. So they receive, as an app does.

**Cost.** A loop of `ls` with neither `sync` nor `device run` no longer gets news by chance.

**Test.** `meanwhile::a_slow_export_receives_nothing…` in `crates/cli`.

# An fsync under the device's lock freezes it

**Found by** models testing the device.

**Symptom.** On a hung or slow disk, reads, the status and offers stopped: with unsaved photos from before a restart, after a `select`, and during any large edit.

**Cause.** `Files::has` fsynced a folder at its first use. Steps that free room, and leaving, fsynced their commits themselves. An edit's payload was filed inside its commit.

**Fix.** Folders are fsynced at opening, and a device's `has` never does. Those steps write their commits, and their callers wait. Leaving removes payloads in a job. Edits file their payloads before the lock.

**Left.** With over 128 files written and unsynced, opening another fsyncs one of them, on whichever thread that is.

**Cost.** Opening fsyncs each folder of payloads. A selection whose fsync fails now shows, as a pin always did.

**Test.** `leases::no_call_waits_for_an_fsync`.

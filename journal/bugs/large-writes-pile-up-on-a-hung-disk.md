# Large writes pile up on a hung disk

**Found by** a model testing the HTTP API.

**Symptom.** Once the status said that the disk does not answer, small writes failed at once, but those of over 16 KiB got no answer. Each kept a thread. After about 900, reads got none either.

**Cause.** A large payload is fsynced in its own file before the commit, and only the commit asked about the disk.

**Fix.** A write that may need a file asks first.

**Test.** `device_disk/photo_waits_for_a_disk_that_is_known_to_hang` in `checks/bugs`.

## Among large writes alone

Only the store's fsyncs are timed. If a device made nothing but large writes and received nothing, none of those began, so the disk was never found to hang.
Timing the payloads' fsyncs would not do: one of gigabytes can take over 30 s on a sound card, and would then fail other writes.

So once a large write has lasted for 2 s, the store makes a small commit, whose fsync is timed as usual. The pauses double up to 32 s, since a write can also last because its bytes come slowly.

**Tests.** `outcomes::a_disk_that_hangs_is_noticed…` in `crates/replica`; `device_disk/hung_disk_goes_unnoticed_among_photos` in `checks/bugs`.

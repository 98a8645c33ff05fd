# Large writes pile up on a hung disk

**Found by** a model testing the HTTP API.

**Symptom.** Once the status said that the disk does not answer, small writes failed at once, but those of over 16 KiB got no answer. Each kept a thread. After about 900, reads got none either.

**Cause.** A large payload is fsynced in its own file before the commit, and only the commit asked about the disk.

**Fix.** A write that may need a file asks first.

**Test.** `device_disk/photo_waits_for_a_disk_that_is_known_to_hang` in `checks/bugs`.

## Left

Only the store's fsyncs are timed. If a device makes nothing but large writes and receives nothing, none of those begins, so the disk is never found to hang. The first small write or received change ends that.
Timing the payloads' fsyncs too was considered, and not built: one of gigabytes can take over 30 s on a sound card, and would then fail other writes.
`device_disk/hung_disk_goes_unnoticed_among_photos` shows it.

# `import` never ends on a full disk

**Found by** a model testing the command line.

**Symptom.** On a full device that was behind, an import still ran after 80 s in an idle space.

**Cause.** Any 2 KiB received counted as getting nearer. A full device is sent the same heads again every few seconds.

**Fix.** The status has `storage_blocked`, for a disk that is full or fails. Once the wait has seen it, bytes no longer count, and after 30 s the import fails with that problem.
It must not go on as if offline, although such a device is often not connected: a folder's import would double files.

**Rejected.** Failing at once: a disk with no room for photos can still catch up on orders. Counting only a fall in `changes_behind`: that stands still during a comparison, which is long on a thin link.

**Cost.** A device whose disk is short has 30 s for its heads, however thin its link.

**Test.** `field/import_on_a_full_disk_never_ends` in `checks/bugs`, which now ends after 35 s.

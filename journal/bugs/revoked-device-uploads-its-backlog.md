# A revoked device uploads its whole backlog of photos

**Found by** a model checking a record of requests against the promises. 0.7.0 does the same.

**Symptom.** A tablet had offered 30 MB of photos, and was revoked after the first 0.5 MB. The rest went up, to all three owners, and each photo was refused only after its last byte. None was saved or shown.

**Cause.** An owner checked membership when it parked a batch, and next when its payloads had their second copies.

**Fix.** At each heartbeat an owner compares the standing under which each parked batch was offered with its sender's present one. If they differ it answers `Outdated`, as it would for a new offer.
The device offers the batch again, and is refused before any byte is asked for. No new kind of decision was needed, and each offer has one verdict, so the refusal is final.

The device could have taken its uploads back by itself when it lost its role. But that leaves offers without verdicts, so all would be in doubt, and the owners would depend on a revoked device to stop.

**Tests.** `access::the_uploads_that_a_device_has_offered_end_when_it_loses_its_role` in the simulator, where 29.5 MB went up after the revocation without the fix; `late/revoked_tablet_uploads_its_whole_backlog` in `checks/bugs`.

# A revoked device uploads its whole backlog of photos

**Open.** Found by a model checking a record of requests against the promises. 0.7.0 does the same.

**Symptom.** A tablet had offered 30 MB of photos, and was revoked after the first 0.5 MB. The rest went up, to all three owners, and each photo was refused only after its last byte. None was saved or shown.

**Cause,** by reading: an owner checks membership when it parks a batch, and next when its payloads have their second copies.

**A fix** would decide a sender's parked batches again when its role changes. None was tried.

**Test.** `late/revoked_tablet_uploads_its_whole_backlog` in `checks/bugs` is expected to fail.

# A device that cannot read its unsaved photo blames the cluster

**Found by** a model that took away the file's permissions.

**Symptom.** The status said that the cluster was not saving, and nothing was logged.

**Cause.** Any failure to read a payload for a node became "missing", and its cause was dropped.

**Fix.** The cause is logged once, and is the status's `problem`, with the object's id, until that part has been read or the write has left the outbox.

**Test.** `damage::a_device_that_cannot_open_its_unsaved_payload…` in `crates/replica`.

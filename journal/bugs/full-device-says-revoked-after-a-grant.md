# A full device says that it is revoked after a new grant

**Found by** a model testing the device on a small disk, which saw it once.

**Symptom.** A revoked device's disk filled up, and it was granted again. Its status went on saying "revoked", and its writes failed with `not_permitted`, until there was room.

**Cause.** The node's answer to a subscription waited in the inbox, of which a full disk applies nothing.

**Fix.** That answer stores nothing, so it is taken in as it arrives: an admission ends the denial, and a refusal ends the session.

**What the first try missed.** It took in only admissions. A refusal from just before the grant then lay in the inbox, so the device never asked again.

**Left.** A full device that is revoked during a session does not hear of it until it subscribes again or has room. Its status says that the disk is full.

**Test.** `retrying::a_device_with_a_full_disk_hears…` in `crates/replica`.

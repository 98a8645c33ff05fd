# A full device says that it is revoked after a new grant

**Found by** a model testing the device on a small disk, which saw it once.

**Symptom.** A revoked device's disk filled up, and it was granted again. Its status went on saying "revoked", and its writes failed with `not_permitted`, until there was room.

**Cause.** The node's answer to a subscription waited in the inbox, of which a full disk applies nothing.

**Fix.** That answer stores nothing, so it is taken in as it arrives: an admission ends the denial, and a refusal ends the session.

**What the first try missed.** It took in only admissions. A refusal from just before the grant then lay in the inbox, so the device never asked again.

**The other way round.** A review saw that a full device which was revoked during a session never heard of it. That word lay behind frames in the inbox, or at the node for want of credit. It now needs no credit, and a full device takes it in at once. What it overtakes is dropped, as if the link had been cut.
That was not enough, as its own test showed: a session checked its device's role only when it made a frame, and without credit it made none. A node now also checks such sessions once a second.

**Tests.** `retrying::a_device_with_a_full_disk_hears…` and `and_that_it_is_revoked` in `crates/replica`.

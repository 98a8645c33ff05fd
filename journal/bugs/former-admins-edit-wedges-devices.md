# A former admin's lost edit keeps devices out of step

**Found by** a model testing the operator's tools.

**Symptom.** After a restore and the repeated revocation of an admin device, every tablet offered that device's grant without end. Later edits, revocations too, never came back.

**Cause.** Nodes refused the edit, and a device believed no refusal while it had lost membership to offer.

**Fix.** A node takes such an edit if a present admin's edit descends from it. The device shows that by offering the later ones newest first, and believes a second refusal.

**Options.** Taking it from any writer, as with a former writer's change, lets a revoked admin with a second device grant anything. Believing the first refusal loses the revocations behind it. Looking only within one offer fails once the edits outgrow the device's window.

**Test.** `a_former_admins_lost_edits…` in the simulator's `recovery/members.rs`; `a_former_admins_edit…` in `crates/node/tests/cluster/recovery/closures.rs`.

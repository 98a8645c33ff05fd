# A revocation by 0.6.0 loses to a grant that has not seen it

**Found by** a model testing the operator's tools.

**Symptom.** A restore lost the revocation, the operator granted the enrolment list again, and the revocation changed nothing when a device brought it back.

**Cause.** An edit of 0.7.0 replaced every edit of 0.6.0, seen or not.

**Fix.** A new kind of edit names the highest of those that it has seen. Changing the meaning of the stored kind instead would have revoked devices that 0.7.0 had rightly granted again.

**Test.** `a_revocation_by_0_6_0…` and `a_grant_by_0_7_0…` in `crates/model/tests/members.rs`.

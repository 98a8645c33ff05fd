# A revoked device learns which objects were edited

**Found by** a model testing bad input, with a client of its own. **Fixed.**

**Symptom.** A revoked reader sent `Recall` with the heads that it held, and was told which were still heads.

**Cause.** `Recall` checked no membership.

**Fix.** A key with no role is told of none. A revoked writer then offers its own changes again, and gets their verdicts that way.

**Test.** `revoked::only_a_member_is_told…` in the node, and the case `a_revoked_device_is_told_which_objects…`.

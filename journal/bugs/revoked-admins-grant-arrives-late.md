# A revoked admin's grant takes effect after the members were checked

**Found by** a model reviewing the causes of other bugs, on real processes of 0.9.0.

**Symptom.** An owner crashed with an admin's grant in its log alone. The admin was revoked, and `space members` did not show the guest. When the node returned, the guest was a member.

**Cause.** What is logged is finished, and two owners cannot know what the third has.

**Fix.** A command that revokes or demotes a present or former admin saves that, and then asks all three owners. If one is away, it says that the revocation is in force, and fails. The grant is valid and still arrives, but no success is reported before it has.

**Cost.** Such a command exits with 1 while an owner is away.

**Test.** `journal::an_admin_is_revoked_beside_an_absent_owner…` in `crates/cli`.

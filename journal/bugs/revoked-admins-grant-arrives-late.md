# A revoked admin's grant takes effect after the members were checked

**Found by** a model reviewing the causes of other bugs, on real processes of 0.9.0.

**Symptom.** An owner crashed with an admin's grant in its log alone. The admin was revoked, and `space members` did not show the guest. When the node returned, the guest was a member.

**Cause.** What is logged is finished, and two owners cannot know what the third has.

**Fix.** An owner claims a grant by a space's own admin before it logs it, and the claim spells the devices. A command that revokes or demotes an admin saves that, and then asks all three owners. If one is away, it caps those devices at what they have, which outranks the grant. An admin that revokes or demotes itself can sign nothing afterwards, so its command does that first.

**Wrong guesses.** At first the command only failed, and the guest still got in. Making the revocation wait for the claim would have kept the admin in. Voiding such grants in the membership itself would change the members of stored spaces.

**Cost.** Such a command exits with 1 while an owner is away. A guest whose grant is cancelled counts as revoked.

**Test.** `journal::an_admin_is_revoked_beside_an_absent_owner…` in `crates/cli`, `claims::both_co_owners_tell…` in the node, and the cases `grant_on_a_crashed_owner…`.

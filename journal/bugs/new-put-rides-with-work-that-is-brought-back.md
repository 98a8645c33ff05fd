# A new put skips the head start beside work that is brought back

**Found by** a model testing the fixes of restores.

**Symptom.** After a restore, tablets held saved orders that the backup lacked, and unsaved puts under create-only names. Those puts were saved at once. So 2 to 7 of 8 saved sign-offs gained a rival, and were refused if their author ran 0.9.0.

**Cause.** One bit says that an offer brings work back, and a device set it if any of the offer's batches did. The node then spared all of them [the wait for saved names](saved-sign-off-gives-way-after-a-restore.md). It also spared them the check for a keyed write's second object, and the usual limit on types.

**Fix.** A device ends an offer where its batches change from saved to new, or back. Their order stays.

**Left.** A rival that runs 0.9.0 still mixes them. Its offer of two puts is the same in every byte whether one or both were saved before, and it has no proofs. So a node that makes one of them wait can take the head start from a saved sign-off instead. An upgraded author's sign-off still comes back, with a conflict.

**Cost.** More and smaller offers, while a device has both kinds of work in different types. In one run each on a busy machine, 10,000 lost and 10,000 new writes took 3.6 s instead of 2.1, and 6.9 s instead of 3.9 with a round trip of 200 ms.

**Tests.** `a_new_batch_shares_no_offer_with_one_that_is_brought_back` in the replica, and the cases of `riding_puts`.

# A dead owner's relays changed owner every 30 s

**Symptom.** While a zone was down, tablets that had been away long took up to 154 s to get in step, where their links needed 27. Nothing was lost or wrong.

**Cause.** A relay that looked for its first choice took the first owner in reach that was not its present one. Each change had all stored runs made and fetched again.

**Fix.** It changes only to an owner that it ranks higher. [The runs](../full-size.md#back-from-a-shift) have the figures.

**Test.** `relays::changing_owner::a_dead_owners_relays_are_shared_by_the_two_others_and_stay_with_them`.

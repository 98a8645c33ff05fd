# Mail that cannot be taken at once never comes

**Found by** a model testing sites and bundles.

**Symptom.** A tablet came back to a site with no uplink, and never showed the work of a colleague who had been enrolled meanwhile. The same happened after a moment with too little room, on a tablet or on the box.

**Cause.** Each end tells of a statement once in a subscription. Mail overtook a long catch-up of the members, the author was taken for a stranger, and the statement was forgotten.

**Fix.** It stays wanted, with a note of all that decides whether it can be taken, and is fetched again once any of that differs. A timer would have moved up to 16 MiB over the radio at each try.

**Test.** `a_latecomer_gets_the_mail_of_an_author_whom_it_hears_of_only_from_the_box` and `mail_that_finds_no_room_is_fetched_again_once_there_is_some`. The first passed without the fix until the members had 700 kB to catch up on.

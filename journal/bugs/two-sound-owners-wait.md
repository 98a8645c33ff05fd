# Two sound owners wait for a dead third, or for a deleted payload

**Found by** a model testing refills, and one testing changes of the map.

**Symptom.** Beside a dead owner, nothing was saved after a folder was put back, after a partner crashed just as a refill ended, or after a new owner crashed within a minute of a change.

**Cause.** The node could not index a deletion while it lacked a payload that this covered. It was ready before it held its partner's receipt. New owners counted the third's absence from their own start.

**Fix.** A holder that has a saved deletion of a payload vouches that it is lost. Going by a deletion in the asker's own log would rest on a record that may be on one disk. A starting node is not ready while it owes a receipt. A node pledges at once against one that a change has gone on without, if it has never met that, and others had missed it earlier.

**Cost.** A new owner may pledge after 30 s of absence, and not 60. At first it did so even when its own timer was right, and `a_change_that_outlives_its_second_copy…` showed the needless wait that followed.

**Left.** Both [still wait](lost-payload-stops-a-restart-of-both-partners.md) if one of over 1,000 lost payloads is coming back.

**Test.** The cases `refilling/two_owners_…`, `refilling/a_refilled_owner_is_ready…` and `reshaping/two_new_owners_wait…`.

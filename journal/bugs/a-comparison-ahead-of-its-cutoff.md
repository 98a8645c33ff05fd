# A comparison makes expired objects look lost

**Found by** seeds 10572 and 7117 at 6018b555.

**Symptom.** A device listed valid writes as refused, since the cluster had "lost a change that they follow". They were in a batch with an edit of an object that had just expired. Or an object left its list before it knew of any cutoff.

**Cause.** A node sends a cutoff ahead of all that relies on it. But a device without cursors may lack earlier edits of the members, and stores the cutoff only once it has pulled those.
If it was comparing the period, the node answered that it had no such objects. The device took that for a restore.

**Fix.** The node puts off a comparison of a period that has expired. The device stops asking once it has the cutoff.

**Left as it is.** A pull of such an object is answered as diverged, and the device queues what it holds of it to be offered back. The cutoff takes that out again, and no write is listed.

**Test.** `expiry_in_the_feed::a_comparison_that_meets_a_cutoff…`. Its first versions passed without the fix: a device that holds the parent offers it back, so it has to have narrowed.

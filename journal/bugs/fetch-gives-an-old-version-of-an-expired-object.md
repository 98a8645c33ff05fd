# `fetch` gives an old version of an object that has expired

**Found by** the simulator, in seed 10995 at 914d210e.

**Symptom.** A tablet made an object, and lost its link before it heard that the object was saved. Another device edited the object, which then expired.
On its return the tablet called `fetch`, and got its own first version. It should have got the edit, or no object.

**Cause.** A node that is asked for one object answers that it is absent. The tablet took that for the end of the wait unless its index had the object.
The reasoning was that an object which only the outbox has was never saved, so that nothing newer can exist. Retention made that false.

**Fix.** "Absent" ends the wait only if the tablet has no trace of the object. Otherwise `fetch` waits for its barrier, which brings the cutoff.

**Cost.** While the stream is behind, `fetch` of an object that the tablet has made and not yet sent takes as long as a sync. Reading it needs no `fetch`.

**Test.** `fetching::a_fetch_gives_no_old_version_of_an_object_that_was_saved_without_its_authors_knowledge_and_has_expired` in `crates/sim`.

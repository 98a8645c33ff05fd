# A device's own write outlasts its object's erased head

**Found by** seeds 7591, 43585, 44149, 21991 and 300018. **Fixed.**

**Symptom.** A device showed an object as erased, and still gave the payload of its own write to it. In 21991 the write stayed on the refused list until the next opening.

**Cause.** A device drops a write only for the signed purge, and of a skipped object it gets the head first. Four things went wrong in between.

- `payload` looked in the outbox and the refused list before it looked for that head.
- A restart forgot to ask for the purges of objects in the outbox. The verdict `Gone` on the next offer usually made up for that, but a device without a role is refused instead.
- Its search of the refused list passed over creations that were refused for certain, as if nobody could have erased those. A purge takes only the root.
- A device asked only once, even if its node was behind and could not find the purge. This one was found by reading.

**Wrong guess.** That a saved write could leave the outbox in between, and its bytes stay in the files. It stays queued until the purge is here.

**Fix.** `payload` looks for the head first. Opening looks through the outbox, and all of the refused list. The question is repeated for as long as the index has the head.

**Test.** `an_unsaved_or_refused_write_cannot_be_read…`, `a_write_that_is_refused_after_a_restart…`, the one after it, and `a_tablet_asks_again_for_a_purge…` among the scenarios of erasure.

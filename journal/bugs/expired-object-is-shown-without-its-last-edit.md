# An expired object is shown without its last edit

**Found by** the simulator, in seeds 10012020 and 10017960. It is **open**.

**Symptom.** A tablet shows an object at an older head than it has shown before. The object has expired by then.

**Traced.** In both, the tablet still has its own edit in the outbox, although the nodes have logged it. The object expires. The tablet offers the edit, is told `Gone`, and looks up the membership. It then takes the edit out, and shows the object without it.
In 10017960 its disk is not stalled, so that is not needed.

**Guessed.** The cutoff that is looked up is enough to refuse the edit, but the object goes only when the tablet's own membership has that cutoff. So the older head should show only until then. The seeds end at the wrong answer, so that was not seen. It probably came with 4cc34499.

No fix was tried: it was found too late for a change to the product.

**Test.** `seeds::an_object_that_expires_is_never_shown_without_its_last_edit` plays the first seed, and is expected to fail.

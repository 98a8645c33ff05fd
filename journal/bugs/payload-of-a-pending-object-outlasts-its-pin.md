# A pending object's payload outlasts its pin

**Found by** seeds 29677 and 50197. **Fixed.**

**Symptom.** A device kept a large payload of a skipped object, or half of one, until its next opening. An erasure did not remove it.

**Cause.** The sweep of a skipped type spares all files of an object that is pinned or has queued writes. When that ended, only the payloads of its held history were removed.
A pending object can have others: half a download from before a restart, or a file whose removal a power cut has undone.

**Fix.** Giving up a pending object has its type's folder searched.

**Test.** `half_a_payload_goes_with_the_pin_of_its_object`.

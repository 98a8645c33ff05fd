# Tables kept an erased object that was only in the outbox

**Found by** a test of the command line that failed in 2 of 26 runs on a loaded machine.

**Symptom.** A device had put a note, and queried it. The note was erased and expired while the device was away. After a sync its text was still in `rows.sqlite`.

**Cause.** A saved change stays queued until the index has it, and tables show queued changes. Only the expiry of a period that the index had raised `last_erasure`.
Wiping had just been changed, and was wrongly suspected.

**Fix.** Whatever wipes the outbox of dead changes raises `last_erasure` too.

**Cost.** One more copy of the tables in that case.

**Test.** `tables_are_wiped_when_an_object_expires_that_was_only_in_the_outbox` in the simulator.

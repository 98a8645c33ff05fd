# Room never comes back

**Found by** models testing the device and the library.

**Symptom.** A killed batch left its payloads, a failed one its records, and `leave` on a stopped device its index. Narrowing kept all payloads of an object with one unsaved.

**Cause.** No record named the payloads. Removals were too small to bring on a flush. Until a first flush, merges did not know which types were gone. And the clean-up kept by object.

**Fix.** Leases are noted in a file, which the next opening checks. Clearing a long write asks for a flush. Opening tells merges the types. The clean-up keeps by payload.

That left a payload after a power cut, or after a kill just after a discard. So the notes are now fsynced, and kept until the write is durable. A discard or a withdrawal names its payload in its own commit.
Deleting every file that no record names would need neither. But after damage to the index it would delete payloads that the cluster may ask for.

**Cost.** One more fsync for each large payload that is written, and another for each file of notes.

**Test.** `leases::the_payloads_of_a_write_that_a_kill…`, `the_payloads_of_a_write_that_a_power_cut…`, `a_crash_at_any_point…`, `a_long_write_that_is_given_up…` and `narrowing_frees_an_objects_other…`.

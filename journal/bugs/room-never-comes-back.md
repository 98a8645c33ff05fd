# Room never comes back

**Found by** models testing the device and the library.

**Symptom.** A killed batch left its payloads, a failed one its records, and `leave` on a stopped device its index. Narrowing kept all payloads of an object with one unsaved.

**Cause.** No record named the payloads. Removals were too small to bring on a flush. Until a first flush, merges did not know which types were gone. And the clean-up kept by object.

**Fix.** Leases are noted in a file, which the next opening checks. Clearing a long write asks for a flush. Opening tells merges the types. The clean-up keeps by payload.

**Left.** The notes are not fsynced, so a power cut can still strand a payload, as can a kill just after a discard. Narrowing its type frees it.
Fsyncing the notes would add two fsyncs to each large write, and still miss discards. Deleting every file that no record names would, after damage to the index, delete payloads that the cluster may ask for. Neither was built, and `the_payloads_of_a_write_that_a_power_cut…` is expected to fail.

**Test.** `leases::the_payloads_of_a_write_that_a_kill…`, `a_long_write_that_is_given_up…` and `narrowing_frees_an_objects_other…`.

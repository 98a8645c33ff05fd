# An erased row stays in the tables' file

**Found by** a model testing apps.

**Symptom.** A customer's name stayed in `rows.sqlite` after its erasure, if it had been unpinned just after another erasure.

**Cause.** The erasure of an object that is no longer held wipes the tables only while its type is marked as having strays. The tables were wiped when a copy of the type was planned, and the mark was cleared when that began. What was unpinned in between was in the tables, with no mark.

**Fix.** The commit that clears the mark has the tables wiped again.

**Test.** `one_round_serves_all_types_that_are_stored_again` checks that the store reports that step, and the case is `an_erased_customer_stays_in_the_tables_file`.
Neither fails without the device's part of the fix, which `the_tables_are_wiped_when_the_copy_of_a_type_begins` in `crates/replica` checks by planning the copy in the store. The case stopped showing the bug once copies no longer waited for a pause, which cut the window from 10 s to a moment. Four scenarios tried to force it, with a used outbox, a long history and a range of delays. In each, the simulator seems to have begun the copy before the app could act.

**Cost.** One more copy of the tables for each copy of a type.

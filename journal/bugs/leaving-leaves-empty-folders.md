# Leaving a space leaves an empty folder for each type

**Found by** a device that joined and left a space of 12 types 100 times, on 0.8.0. **Fixed.**

**Symptom.** It had 1,300 empty folders under `store/content`, until it was opened again.

**Cause.** Removing a type deleted its content files, and only an opening deleted folders. A type's number is never used again, so each visit made new ones.

**Fix.** The job that deletes all of a type's files deletes their folder too.

**Test.** `leaving::leaving_keeps_unsaved_writes_frees_the_disk_and_allows_a_return` in `crates/device`.

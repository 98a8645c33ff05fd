# An own edit is undone on a tight disk

**Found by** a model testing the fix of a saved outbox that kept the disk full, which had brought it.

**Symptom.** Once a backlog was saved, edited orders read as they had before. The next edits followed those old heads, and about half lost to the device's own earlier ones.

**Cause.** A saved change was left out of the content to spare room, while its object's older changes stayed readable.

**Fix.** Only objects of which nothing is held are left out. Those cannot be edited until they have been fetched.

**Test.** `full_disk::a_backlog_that_is_saved_from_a_tight_disk…` in `crates/replica`.

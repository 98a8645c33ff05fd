# An own edit is undone on a tight disk

**Found by** a model testing the fix of a saved outbox that kept the disk full, which had brought it.

**Symptom.** Once a backlog was saved, edited orders read as they had before. The next edits followed those old heads, and about half lost to the device's own earlier ones.

**Cause.** A saved change was left out of the content to spare room, while its object's older changes stayed readable.

**Fix.** Only objects of which nothing is held are left out. Those cannot be edited until they have been fetched.

That was not enough, as the next model to test it showed. A new object with 400 edits was left out whole, came back oldest change first, and was edited when only a part of it was back. So only objects with a single change are left out now.

**Test.** `full_disk::a_backlog_that_is_saved_from_a_tight_disk…` in `crates/replica`.

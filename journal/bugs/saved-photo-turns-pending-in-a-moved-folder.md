# In a moved folder, a device's own photo turns pending once it is saved

**Found by** a model testing the device, as a lead.

**Symptom.** A running device's folder was moved while a photo was unsaved. The photo could be read until it was saved, and then gave `not_held`.

**Cause.** A change leaves the outbox for the held content only if its payload's file can be opened by path. Otherwise it is dropped, to be fetched again, which a moved folder cannot do.

**Fix.** While the outbox has a large payload and the folder is not where it was, nothing leaves the outbox. Its changes count as saved, and stay readable.

**Failed attempt.** Opening the file from the moved folder, as reads do. The content's file then could not be made, so each commit failed and ended the session. That would have held up the uploads of other photos.

**Cost.** One look at a file for each commit that touches an outbox with large payloads.

**Test.** `folder::it_reads_them_after_they_are_saved_too` in `crates/device`.

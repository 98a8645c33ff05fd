# Commands wait for ever for a running device whose folder is moved

**Found by** a review, in which a new test hung in 2 of 120 runs.

**Symptom.** Half a second after the folder of a running device was moved, any command on it said "waiting for another instep command", and never got in.

**Cause.** The process that serves a device writes its address again if it cannot read the file. It gave up the old file's lock first, and could not make a new one.

**Fix.** It keeps the file while the folder is not where it was.

**Test.** `handing_over::an_import_whose_records_are_unconfirmed…` in `crates/cli`.

# A write from before a shutdown destroys a later one

**Found by** a model testing an app.

**Symptom.** A `create` waited for its pipe while the app shut down and opened the folder again. A video that the new opening confirmed had the old write's bytes in it.

**Cause.** Each opening numbered its drafts from 1, and the old write went on staging in a folder that was no longer its own.

**Fix.** Drafts are named for a random number of their opening. Staging also looks again whether the device is closed, and any error after that is `closed`.

**Options.** Having `shutdown` wait for staging would make it hang on the app's pipe.

**Test.** `leases::a_draft_from_an_earlier_opening…`.

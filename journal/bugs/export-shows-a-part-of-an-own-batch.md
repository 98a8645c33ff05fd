# An export shows a part of a batch that is written meanwhile

**Found by** a model that looked for the mistake of half-read batches elsewhere.

**Symptom.** An app edited 1,000 records in one batch during an export, which had only the last few hundred of those edits. A long page of `unsaved` or `refused` could likewise span a refusal.

**Cause.** Each page of an export is whole, but they are read one after another.

**Fix.** The export names a *moment* with each page. The device notes its own changes from the first on, and the pages leave those out. The two lists are read as other pages are.
Holding writes back would let `export | less` stop an app. Reading changed objects again needs a copy of the export, for which a full disk has no room.

**Cost.** Up to 40 MB for five minutes after an export. If the device forgets the moment, after so long a pause or 250,000 writes, or changes hands, later pages are read as before. Other devices' batches are still whole only after a `sync`.

**Test.** `meanwhile::an_export_has_no_part_of_a_batch…` in `crates/cli`. The two lists have none.

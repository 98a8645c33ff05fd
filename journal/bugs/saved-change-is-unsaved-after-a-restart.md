# A saved change is unsaved after a restart

**Found by** models testing the library and damage.

**Symptom.** After `put --wait`, `unsaved` listed the change and `leave` was refused. If a bit then flipped in its payload, it was refused as never saved, and took a sound edit with it.

**Cause.** A saved change stays in the outbox until the index covers it, and its verdict was only in memory.

**Fix.** The verdict is stored beside the record, in a commit of its own, so that a full disk holds up no saving. After a restart such a change is doubted like any saved before a subscription. A retry takes a discarded parent for saved if its object shows it.

**Options.** Offering the followers of a pardoned change by themselves was turned down: the app has been told that they are refused, and may have written them anew.

**Cost.** Two more small writes to the metadata for each change, and no fsync.

**Test.** `retrying::a_verdict_outlasts_a_kill…`.

# A long backlog of one object is saved slowly

**Found by** the script for too many heads, whose set-up no longer ended in its 300 s.

**Symptom.** With 540,000 unsaved edits of one object, in batches of 1,000, the device spent a whole core in `refresh_overlays`.

**Cause.** A batch stays in the outbox until its verdict, although the index shows it. Only the tree knew that it had such changes, so each frame and each slice of verdicts placed all of them anew.

**Fix.** Each queued change knows whether the index covers it, and a verdict frees that change and those that waited for it. All are placed anew only if a covered head goes with nothing to show that it is still covered, as after a restore.

**Test.** `backlogs::batches_that_the_feed_shows_before_their_verdicts…` in `crates/replica`.

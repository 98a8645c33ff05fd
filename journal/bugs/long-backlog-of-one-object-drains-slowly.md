# A long backlog of one object is saved slowly

**Open.** Found by the script for too many heads, whose set-up no longer ends in its 300 s. The whole script took 129 s on 0.7.0.

**Symptom.** With 540,000 unsaved edits of one deselected object, in batches of 1,000, the device spends a whole core in `refresh_overlays`, reading the outbox's records again and again.

**Likely cause,** from four stack samples and the code. A batch now stays in the outbox until its verdict, although the index shows it. That sets `is_shown_early`, which has every later commit place all of the tree's
queued changes anew. The work is then the backlog times the number of frames.

# One feed of changes for all spaces

**Problem.** A back office with 2,000 spaces had to keep 2,000 cursors, ask each space in turn, and then read every object that was named.

| option | verdict |
|---|---|
| Join the spaces' cursors into one | With their ids that is 186 kB for 2,000 spaces, which no URL takes, and which the app would store with each page |
| Keep those cursors on the device, and hand out a handle | The app could no longer go back to the cursor in its own last transaction, unless the device kept all of them |
| Replace the spaces' logs by one | A busy space would end a quiet one's cursors, and those of 0.8.0 would break |
| **One more log, whose notes name their space** (chosen) | A cursor has about 30 characters, and up to 160 during the first listing. An app that uses both kinds of feed has each id noted twice |

Both kinds of log are written and read by the same code. With 2,000 spaces of ten objects, from Python, finding that nothing has changed took 0.06 ms, against 52 ms for asking each space. Listing all with values took 0.43 s.

Leaving a space ends that space's own cursors. Doing the same here would have a back office read 2,000 spaces again for one. So the log notes the leaving, and a page names it in `left`.
Damage to any one space does end the common cursor, since the log may then lack objects.

# A put that writes nothing is called saved

**Found by** a model testing writes and rights.

**Symptom.** With all nodes down, `saved` said yes for 2 of the 40 changes that a batch of puts had listed. And two create-only tablets were both told that their sign-off under one name was saved.

**Cause.** An unchanged row was answered with an earlier put, which looked like a change of this call. That answer came before any check of rights. And it was the last put in replay order, which can be another device's while the device's own is unsaved.

**Fix.** Each interface marks such a row as `unchanged`. An HTTP batch takes `wait=saved`, which waits for the earlier puts too. The earlier put is an unsaved one if there is any.
Every put needs the right to create, and the right to write if the row that stands is another device's.

**Rejected.** Leaving out the `change` of an unchanged row: a program that repeats a batch after a crash needs it, to wait for the first try. Having that change wait for the new batch: a saved change would become unsaved again.
A first draft let a keyed batch take `wait` too. Its repeat lists no write, so that would have answered 200 for an unsaved batch.

**Left.** A program that asks about an unchanged row alone still learns nothing of the rest. It has to look at the mark, or use `wait=saved`.

**Cost.** A create-only device can no longer import rows that another has put.

**Tests.** `puts::a_batch_tells_its_own_changes…` and `an_equal_row_needs_the_same_rights…` in `crates/cli`.

# A device that loses both copies of `format` or `checkpoint` cannot be opened

**Found by** a review of the guarantees against the disk format.

**Symptom.** With both copies of either file gone, neither opening nor `verify --repair` got anywhere. So unsaved writes were stranded although their own records were sound.

**Cause.** `format` has the salt of every checksum, and `checkpoint` says which runs count and where the replay of commits begins. No other file had either.

**Fix.** The metadata has a [note](../../docs/internals/disk-format.md#bearings) of both, so they lie in the same files as the writes that need them. A repair finds it without the salt, and writes the file again as it was.
The usual opening does the rest, so failed and discarded writes stay so.

| not chosen | why |
|---|---|
| Read the records without their checksums, and go by the changes' signatures | That is a second reader of runs and commits. The marks of failed and discarded writes are not signed |
| Take the newest runs, and replay from the oldest commit that is left | Amendments and slabs would be applied twice |
| Work the salt out from a checksum | XXH3 can be run backwards for the one-byte record of a clean close, in 2³² tries. A device that was killed may have none. Not built |
| A third copy of each file | What takes two small files can take three |

**Cost.** About 85 bytes in the first commit after each opening, and in each flush. If a crash had cut a flush short too, the repair may have the heads fetched again.

**Folders without a note.** One of 0.7.0 has none until its first commit under a later release. For those, the first row above was built after all, once a write could be listed as [in doubt](../refusals-in-doubt.md).
That answers the unsigned marks: nothing is offered until the app retries it. The second reader took 100 lines, since blocks and commits tell their own lengths and the usual parsers do the rest.
Searching the files for signatures would have been shorter, but an edit's record does not name its space, and keys are stored without the start that they share.

The new store takes the place of the old one, so the records wait in a file of their own meanwhile, and the device does not open while that exists.

**Tests.** In `crates/store`: `spares::a_repair_gets_over…`, `a_repair_of_the_small_files…` and `small_files_that_are_harmed…`; `crash::a_repair_finds_the_small_files_again…`; `format::one_commit_lets…`.
`format::without_one_its_metadata_is_still_read…` there, and `damaged_batches::a_repair_lists_the_writes_of_an_earlier_release…` in `crates/replica`.

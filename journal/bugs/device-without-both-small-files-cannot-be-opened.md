# A device that loses both copies of `format` or `checkpoint` cannot be opened

**Open.** Found by a review of the guarantees against the disk format.

**How it shows.** With both copies of either file gone, neither opening nor `verify --repair` gets anywhere. So unsaved writes are stranded although their own records are sound.
Each copy repeats its content eight times, so it takes the loss of two whole files or sectors.

**Cause.** `format` has the salt of every checksum, and `checkpoint` says which runs count and where the replay of commits begins.

**What stands in the way.** These were thought through, and neither was built.

| file | a repair could | but |
|---|---|---|
| `format` | read the records without their checksums, and go by the changes' signatures | that is a second reader of runs and commits. It could not tell a queued write from one that has failed or was discarded, since those marks are not signed |
| `checkpoint` | take the newest whole runs, and replay from the oldest commit that is left | a flush writes its runs before the checkpoint, and frees commits after it. So the files alone do not show which commits the runs have, and an amendment or a count would be applied twice |

**Tests.** `spares::a_repair_gets_over_the_loss_of_both_copies_…` in `crates/store`, which are expected to fail.

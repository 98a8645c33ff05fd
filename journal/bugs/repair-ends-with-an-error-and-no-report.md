# `verify --repair` ended with an error, and never told of lost records

**Found by** following up a seed of the simulator, in which a device's metadata was unreadable in one copy and flipped in the other.

**How it showed.** The repair mended the folder, and then failed with "damaged". A second one called the folder sound. So nobody was told that unsaved writes might be gone.

**Cause.** A run with an unreadable copy is written anew at once. That merge was the first to meet the lost block, and failed, as it must. It was made again later, but its error was still there at the end, and took the place of the report.

**Fix.** `finish` in `store/src/verify.rs` drops such an error once the scrub has dealt with the damage.

**Test.** `spares::a_repair_reports_a_loss_that_a_merge_meets_first` in `crates/store`.

**Cost.** None.

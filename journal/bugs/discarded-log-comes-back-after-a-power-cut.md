# A discarded log's files come back after a power cut

**Found by** seeds 205 and 283 of the simulator, which took them for a log that had been set apart anew.

**Symptom.** A quarantined log had been deleted. After a power cut its files were there again, until an opening removed them.

**Cause.** Only the removal of its `limits` was made durable, and not that of the folder.

**Fix.** The folder's removal is synced too.

**Wrong guess.** That mending without a stripe's head, which was new, had damaged a log.

**Test.** `no_power_cut_brings_back_the_files_of_a_log_that_is_discarded` in `crates/store`.

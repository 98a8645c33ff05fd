# Reads stay slow after a backlog is saved

**Found by** a model testing as an app.

**Symptom.** An object got 20,000 edits offline, and was read. Once they were saved, each read took 240 ms, until a restart.

**Cause.** A checkpoint covers a number of stored changes, and lists the others by id. This one listed all 20,000, so every read went through the stored history to find them.
No new checkpoint took its place, since nothing was replayed.

**Fix.** A read that finds a checkpoint to hold moves the listed changes that are now stored into its count. A further read takes 0.6 ms and 28 kB.

**Test.** `values::a_backlog_that_was_read_offline…` in `crates/replica`.

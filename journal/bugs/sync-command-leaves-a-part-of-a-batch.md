# On a busy machine, `instep sync` exits 0 and leaves a part of a batch

**Found by** a model checking a record of requests. It showed in 7 of 112 syncs that shared a core with three busy processes, and in none of 71 without them.

**Cause.** The device applied nothing for 20 ms after a `sync`. The command then asks for the status, prints and shuts down, and on a busy machine that takes longer.
The same mistake was in `import --wait`, and in the status that `POST /sync` answers, which was read some time after the end. And the pause belonged to the subscription, so it ended if that did.

**Fix.** Whoever relies on the end of a sync says so, and no time-out decides (`syncs/aftermath.rs`).

- A command that has opened the device, and whose last work is a sync, has it apply nothing past that sync's end. An app can do the same with `Space::end_on_sync`. A further sync still moves the device on, and so does waiting for another command's write, which can take any time.
- The status of `POST /sync` is read before the device goes on.
- For any other caller the 20 ms remain, and now begin once its thread has woken.

**Not done.** A longer pause would only make it rarer. Holding every device after a `sync` would stop live changes for apps that stay open. A later `ls` or `export` had [a fix of its own](export-after-a-sync-shows-a-part-of-a-batch.md).

**Tests.** `meanwhile::a_sync_that_is_slow_to_exit…` in `crates/cli`, `syncing::nothing_arrives_past_the_end…` in `crates/device`, and `syncing/sync_command_leaves_a_part_of_a_batch` in `checks/bugs`.

**Cost.** A `sync` takes the device's lock once more.

# On a busy machine, `instep sync` exits 0 and leaves a part of a batch

**Open,** and no fix has been tried.

**Found by** a model checking a record of requests. It showed in 7 of 112 syncs that shared a core with three busy processes, and in none of 71 without them.

**Cause,** by reading. The device applies nothing for 20 ms after a `sync`. The command then asks for the status, prints and shuts down, and on a busy machine that takes longer.
A longer pause would only make it rarer. A device that was opened for the one command should apply nothing more at all.

**Test.** `syncing/sync_command_leaves_a_part_of_a_batch` in `checks/bugs`, expected to fail.

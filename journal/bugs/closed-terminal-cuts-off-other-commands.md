# Closing a terminal cuts off other commands' writes

**Found by** a model testing the clients.

**Symptom.** `watch` had the device open, and its terminal was closed. Another command's `put` was cut off. An `import --records` died in the same way without giving its `--skip`.

**Cause.** SIGHUP was not handled, so it was as good as a kill.

**Fix.** It stops a command as SIGTERM does, unless it is ignored, as under `nohup`. It never counts as a second signal, since the system and the shell can each send one.

**Left.** Only Linux tells without unsafe code whether a signal is ignored, so elsewhere SIGHUP is still a kill.

**Test.** `handing_over::so_does_one_whose_terminal_is_closed…` in `crates/cli`.

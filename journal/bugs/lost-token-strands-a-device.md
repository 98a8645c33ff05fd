# A lost token strands a device's unsaved writes

**Found by** a model testing the operator's tools.

**Symptom.** With `token` removed or emptied, no command could use the folder, and one advised `device init`. `verify` called it sound, and `--repair` changed nothing.

**Cause.** Only `device init` made a token, and nothing checked it.

**Fix.** `verify` reports it, `--repair` makes a new one, and commands say so.

**Not chosen.** Making one at any opening: apps that hold the old token would be turned away, and nobody would have been told why.

**Test.** `mistakes::a_repair_replaces_a_lost_token` in `crates/cli`.

# `verify` calls a removed node's folder sound although its large payloads are damaged

**Found by** a model testing the operator's tools. Such a folder may be a restore's only backup of a space.

**Cause.** Only the payloads of spaces that the node holds were checked, and a removed node holds none.

**Fix.** In a removed node's folder, every payload that is there is checked.

**Found in the fix,** by a model testing it. `--repair` set such a payload aside, even for a passing read error, and nothing fetched it again. It now stays where it is.

**What it cannot judge.** Nothing says whether the node ever had a missing payload of a space that has moved away. And nothing would mend a damaged one on a node that stays in the map, so failing would stop `verify && tar` from making any backup until the next change of map.
Both were first passed over, and the folder called sound. They are now a *note*: `verify` prints it, does not say "sound", and exits with 0 unless `--strict` is given. Payloads that the node has dropped on purpose get no note.

**Test.** `moved_spaces::verify_…` in `crates/node/tests`.

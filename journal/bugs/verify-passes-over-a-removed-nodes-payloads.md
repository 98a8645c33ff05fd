# `verify` calls a removed node's folder sound although its large payloads are damaged

**Found by** a model testing the operator's tools. Such a folder may be a restore's only backup of a space.

**Cause.** Only the payloads of spaces that the node holds were checked, and a removed node holds none.

**Fix.** In a removed node's folder, every payload that is there is checked.

**Found in the fix,** by a model testing it. `--repair` set such a payload aside, even for a passing read error, and nothing fetched it again. It now stays where it is.

**Open.** A missing payload of a space that has moved away is not reported, since nothing says whether the node ever had it. Nor is a damaged one on a node that stays in the map: nothing would mend it, so `verify && tar` would make no backup until the next change of map.

**Test.** `moved_spaces::verify_finds_a_damaged_payload…` in `crates/node/tests`, and `verify_finds_a_missing_payload…`, which is expected to fail.

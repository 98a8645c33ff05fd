# The unit restarts a twin for ever, and misses a leaving node's map

**Found by** a model reading the unit beside the manual.

**Symptom.** A second process with a node's key is told to stop, and systemd started it again every 2 s. And a leaving node on an empty disk did not find its `node-N.toml`.

**Cause.** A twin exited with 1, like any failure. The file was looked for beside the key, which systemd hands over alone, in a folder of its own and as `node.key`.

**Fix.** A twin exits with 9, which the unit does not restart. A node also looks through the `node*.toml` beside its cluster file for its key.

**Tests.** `losses/genuine_node_exits_as_a_twin` in `checks/bugs`; `a_leaving_node_finds_its_last_cluster_file…` in `crates/cli/tests/zones_and_cuts`. Neither runs systemd.

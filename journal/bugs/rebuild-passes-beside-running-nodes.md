# A rebuild passes beside running nodes

**Found by** a model testing the operator's commands on real processes of 0.9.0.

**Symptom.** A replacement of two nodes of three waited for its machines, and the third node died. The two went on saving, but `status`, `backup` and `revoke` found no node. `cluster rebuild` passed, and the two never left. It also passed beside running nodes of 0.8.0.

**Cause.** A draft takes the place of the map in the cluster file, and commands asked only its nodes. A rebuild superseded only those, and took a refusal for the version as silence.

**Fix.** `leavers.json` has the nodes that a draft leaves out, until a command sees its map in force. A survey asks them if no other node knows the map, and a rebuild supersedes them. Any sign of a running node stops a rebuild. `cluster open` also asks the superseded nodes, and refuses while one runs that has not left.

Asking the nodes of every `node-N.toml` was suggested. But those files stay for good, so a replaced key that had leaked would be believed whenever the real nodes were down.

**What is left.** Old nodes that neither the new ones nor the operator can reach [go on saving](old-nodes-save-after-a-rebuild.md).

**Cost.** In a rebuilt cluster, `open` waits up to 5 s for old addresses that do not answer.

**Test.** `slips::nodes_that_only_a_draft_leaves_out…` in `crates/cli`, and the cases in `rebuilding.py`.

# Old nodes go on saving after a rebuild

**Found by** a model testing real processes, before any release had `cluster rebuild`.

**Symptom.** Two nodes were only paused when the cluster was rebuilt and restored, against the manual's first step. They woke and were ready. A tablet that had been away reached them, and was told that four writes were saved. The rebuilt cluster lacked those.

**Cause.** Two owners are a quorum, and nothing told them of the new era. They did dial a new node at a reused address, but saw another key and, unlike a device, did not ask for its map.

**Fix.** The rebuilt map lists the nodes that it supersedes. New nodes call those, and old nodes ask an unknown key for its map. An old node that gets such a map leaves, and passes it to its tablets. Those then bring what they hold to the new cluster, even if they knew none of its addresses.

| option | why not |
|---|---|
| leave on any signed map of a later era | `rebuild --separate` signs one too. A drill on a dead node's machine would end the real cluster |
| only ask at reused addresses | does nothing for a whole site that comes back |
| the command tells the old nodes | they are silent just then, or it would have refused |
| a lease from outside, without which nodes do not save | closes the gap, but every cluster would then stop when that service does |

**What is left.** Until a message from the new site arrives, the old nodes and their tablets have the very inputs of a run without a rebuild, in which they must save. So no protocol can stop them sooner, and the guarantees have it as an assumption.

**Cost.** A drill that is taken for a disaster ends the real cluster if the two ever meet, so [the command has to be told which it is](drill-takes-over-the-real-cluster.md). The old folders keep all their data. The calls never end, since an old node may come back on an older disk.

**Test.** `rebuilds::…` in the simulator, whose seeds now wake old nodes after a rebuild. `backups::old_nodes_that_were_paused…` in `crates/cli`.

# A map that is sealed while one node refills and another is away stops their spaces

**Found by** a test of the way out of [another bug](mistyped-add-node-cannot-be-undone-beside-a-dead-node.md). A wiped node waited for a new one that had never started, and so did the next change of map.

**Cause.** A node whose copied spaces are not yet whole begins its start again at each stage of the map. It passed for fit to seal all the same, since it had read its co-owners. After the seal it has to read the new ones too.

**Fix.** A refilling node counts among the unfit, of which there may be one.

**Wrong guess.** That the node was already waiting for the new one before the seal.

**Cost.** Beside a node that is away, the seal waits for a refill.

**Test.** `going_on::a_new_node_that_had_not_started_is_removed_once…`.

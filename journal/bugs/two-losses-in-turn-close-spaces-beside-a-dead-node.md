# Two disks lost in turn closed spaces while another group's node was dead

**Found by** a model reviewing changed fault tests. The simulator had begun to deal a second loss only once the first node was no longer `recovering`, but the guarantees count a loss as over when `/readyz` passes.

**How it showed.** Of twelve real nodes, one that did not own the space was killed. An owner was wiped, and was ready again within a second. Ten seconds later a second owner was wiped. The space was closed, and could not be opened until the dead node answered or was given up. Nothing was lost.

**Cause.** A node is ready once it has read its co-owners, but kept its loss until it had read every node. It needs the others only to vote on a change of map.

**Fix.** The loss ends when the node is whole in its spaces and owes only votes, as being ready needs (`Groups::has_recovered`). It still shows `recovering` until it has read the rest. The simulator again deals the next loss as soon as the node is ready.

**Test.** `maps::a_loss_is_over_when_its_node_is_ready_although_a_node_of_other_groups_is_dead`.

# A new node that missed the seal beside a dead node stopped its spaces

**Found by** a model testing the operator's tools.

**How it showed.** One of three nodes was dead, and a fourth was added. It was stopped cleanly while the step waited for the dead one, and the map was sealed without it. After its start it waited for the dead node, and 5 to 8 of 16 spaces saved nothing.

**Cause.** A joining node can leave no note, since it is no owner yet. It had finished its step, and the seal asked only whether the old nodes were there.

**Fix.** At most one node of the new map may be unfit at the seal, as of the old one. Otherwise the old map stays in force, and saves (`node/src/transition.rs`).

**What failed.** The first fix counted the nodes of both maps together, and excused new ones once a further change was proposed, so that a dead node's replacement could be replaced in its turn.
A model testing it found that any further command then sealed the map, and stopped the spaces. Counting each map by itself needs no exception.

**Tests.** `going_on::a_map_is_not_sealed_beside_a_dead_node_while_the_new_one_is_down`, `spaces_go_on_saving_if_a_dead_new_node_is_removed…` and `a_new_node_that_dies_beside_a_dead_one_can_be_replaced`.

**Cost.** Beside a dead node that stays in the map, a change waits for each new node to be up, even to remove that again.

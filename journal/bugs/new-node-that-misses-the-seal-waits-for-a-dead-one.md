# A new node that missed the seal beside a dead node stopped its spaces

**Found by** a model testing the operator's tools.

**How it showed.** One of three nodes was dead, and a fourth was added. It was stopped cleanly while the step waited for the dead one, and the map was sealed without it. After its start it waited for the dead node, and 5 to 8 of 16 spaces saved nothing.

**Cause.** A joining node can leave no note, since it is no owner yet. It had finished its step, and the seal asked only whether the old nodes were there.

**Fix.** An absent new node counts against the seal like an old one, so the old map stays in force and saves. It does not count once a further change is proposed, or a new node that never comes could not be replaced beside a dead one (`node/src/transition.rs`).

**Tests.** `going_on::a_map_is_not_sealed_beside_a_dead_node_while_the_new_one_is_down`, and `a_new_node_that_dies_beside_a_dead_one_can_be_replaced` for the exception.

**Cost.** Beside a dead node, a change of map waits for each new node to be up.

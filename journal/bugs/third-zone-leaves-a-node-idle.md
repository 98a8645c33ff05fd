# A third zone left a node without spaces

**Found by** the property test of changing one node.

**How it showed.** Three nodes in two zones were joined by one in a third zone. One of the two that shared a zone then owned nothing. When the other was replaced, its seats all went to the idle one, and the new node got none.

**Cause.** Where two owners shared a zone, their order decided which gave way, and the slice was not cut first. Three nodes have one slice.

**Fix.** Such slices are cut as for any other move, and the more loaded owner gives way.

**Test.** `a_third_zone_takes_seats_from_both_nodes_that_have_shared_one` in `crates/model`.

# A clean stop pledged against sound peers, and `replace-node` could not end

**Found by** a model following the manual, in 2 of 120 runs on a busy machine.

**How it showed.** A node was stopped 25 ms after it had entered a new stage of the map. The others then waited for it to release them from their pledges, although they all reached each other.

**Cause.** A node that stops pledges at once wherever a third owner is missing. But each stage closes all links, so for a moment sound peers are missing too.

**Fix.** It waits until that owner has been away for half a second.

**Test.** `going_on::a_clean_stop_pledges_nothing_against_a_peer…` in `crates/node`.

**Cost.** A stop just after a peer's death takes up to 750 ms longer. A sound peer that needs longer than that for a new link is still left out.

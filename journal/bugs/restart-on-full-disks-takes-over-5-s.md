# A restart on full disks took over 5 s

**Found by** the checks on real processes, after a node without room had been excused its third copies.

**Cause.** The node asked where a payload was as soon as its first link was up. One "yes" is no excuse, but any finding earned the long pause of 5 s before the next round.

**Fix.** A new link has every search repeated at once, and only a finding that excuses the node earns the long pause.

**Test.** `payloads::lacking::an_owner_without_room_is_ready_as_soon_as…` in the simulator's scenarios.

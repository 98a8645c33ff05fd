# A refused and discarded write is saved

**Found by** a model testing access.

**Symptom.** A demoted device offered a write to a paused node, and then to another, which refused it. The app discarded it, and the device was granted again. The paused node then read the old offer, and saved it.

**Cause.** An offer was judged by the members at the time that it was read.

**Fix.** An offer names its sender's *standing*, a hash of the edits that decide its role. A node first refuses what the present members refuse, and answers `Outdated` if the standing is not the present one. It says that only once its log is saved, since another owner could otherwise still refuse. The verdict carries the new standing, so the device need not hold the membership to go on.

**Options.** Dropping the offers of closed connections fails, since a paused node reads the offer before the close. Waiting for every owner's refusal fails if one is dead. A message that sets the standing for a connection would let a later one vouch for an earlier offer that is still waiting.

**Surprise.** The extra round trip put a first write behind the opening barrier, and `sync` then waited 300 ms for an echo of a type that the feed had yet to name. It now asks at once.

**Left.** An offer that a node had begun to decide before the revocation was saved can go either way, as the guarantee says.

**Cost.** Five bytes for each offer. A device that writes before it has seen its grant sends its first offers twice, and loses a round trip.

**Test.** `access::an_offer_that_a_paused_node_reads…` in the simulator.

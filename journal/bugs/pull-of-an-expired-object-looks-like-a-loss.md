# An object that expires during a pull shows its held head beside the new one

**Found by** asking which other answers could make [a deletion look like a loss](erasure-during-a-question-looks-like-a-loss.md). No seed showed it. **Fixed** in 0.9.0.

**Cause.** A node answered a pull of an expired object by saying that it lacks the held heads. The cutoff goes ahead of that answer, but the device cannot store it before it has pulled its parents.
So the device moved the held content to the outbox, as after a restore, and laid it beside the known heads.

**Fix.** The pull is put off, as a comparison is. That is decided where the index is read, so it also holds for a pull that was already in line, or that a relay has passed on.

**What the first test missed.** Its object turned pending only in a comparison, and by then the membership had come. It has to be pending when the device returns.

**Test.** `expiry_in_the_feed::nor_does_a_pull_that_meets_one…`, with a planted bug. It has no relay.

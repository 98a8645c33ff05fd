# A skipped object shows a change as a head beside its own child

**Found by** a model that checked a record of clients' requests.

**Symptom.** The answer to an edit was lost, another device edited on top, and the type was narrowed away. When the link came back the heads were the edit and its child, for two round trips and 300 ms. They became the child alone with no event, so an app that follows events kept the wrong ones. A pending object showed the same.

**Cause.** An own change is a head until the index is known to cover it. With heads alone the device cannot tell a child of its change from a concurrent edit, where both are right. It guessed the second.

**Fix.** It asks the node before it takes such heads: see [what new heads cover](../what-new-heads-cover.md). A queued change that the feed shows as a head is noted at once, since its child may replace it within the same commit. What heads cover is kept for as long as they stay, although the content goes, and is forgotten if the node says otherwise of later ones. And retiring a change tells of the object if that moves its heads.

**What that first missed,** as a model testing it found: an object that the device had created itself, and that the index did not have yet.

**Tests.** `reads::heads` in `crates/replica`.

**Cost.** The space's stream waits a round trip for each frame that has such heads, and a device on a relay goes to its owner for the answer.

**Left.** A change of a batch, or with a large payload, stays queued until its verdict, and that the heads cover it is kept only in memory. If the device restarts in between, the false head shows until the verdict and a barrier (`nor_does_it_after_a_restart…` is expected to fail).
A stored note would cure it, and has not been tried. It would have to be written again whenever the heads move: one that outlived a restore would let an unsaved change leave the outbox.

# A write that waited for an absent owner did not say for which

**Found by** a review of the promise that whatever waits says for what.

**How it showed.** A demoted tablet's write [waited for a dead owner](../intents.md), and its `sync` with it. Its status said that the cluster was not saving, although the cluster saved everything else.

**Cause.** The verdict `Undecided` did not carry the owner.

**Fix.** It does, and the device's `problem` gives that owner's address once three tries have come to nothing.

**Test.** `refusals::its_author_is_told_for_which_owner_it_waits…` in the simulator, for a reader and for a revoked device.

**Cost.** Two bytes in that verdict.

# A write that waited for an absent owner did not say for which

**Found by** a review of the promise that whatever waits says for what.

**How it showed.** A demoted tablet's write [waited for a dead owner](../intents.md), and its `sync` with it. Its status said that the cluster was not saving, although the cluster saved everything else.

**Cause.** The verdict `Undecided` did not carry the owner.

**Fix.** It does, and the device's `problem` gives that owner's address once three tries have come to nothing.

**Test.** `refusals::its_author_is_told_for_which_owner_it_waits…` in the simulator, for a reader and for a revoked device.

**Two mistakes in the fix,** found by a model that tested it on real processes. The library put the denial in place of any problem, above what the simulator reads, so a revoked device was not told. It now gives both (`a_revoked_device_is_also_told…` in `crates/device`).
And after a new grant the notice stayed for a whole upload, since only a verdict ended it. A change of the device's standing now does too (`refusals::an_upload_no_longer_waits…`).

**Cost.** Two bytes in that verdict.

That was the fix of 0.8.0. Such a write is now [in doubt](../refusals-in-doubt.md) and waits for nothing, so that code and its tests have been replaced.

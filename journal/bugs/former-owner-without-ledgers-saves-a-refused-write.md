# A former owner that loses both its ledgers brings back a refused write

**Found by** a model testing the [fix](refused-write-is-saved-after-its-space-moves-back.md) for a space that moves off a dead owner and back.

**How it shows.** An owner logs a write alone and dies, the author is revoked, and the space moves off that node. The node returns, and the write is refused. Then the node loses both copies of its ledger.
It hands the space over as a late backup would, which closes it, and after `cluster open` every device gets the write. If the space has moved back and the index is lost too, the write is saved and nothing closes.

**Cause.** The record stays in the log, and only the ledger and its imprint in the index say that it is dead. Without them it looks like a saved change that the cluster has lost.

**Fix.** A note in the log that a space was dropped would have had to be obeyed by the replay, the salvage and the handover, and a mistake there loses saved changes.
Instead the device lists such a write as [in doubt](../refusals-in-doubt.md), and reports it as saved if it turns up.

**Test.** `refusals::its_author_learns_its_fate_if_that_owner_loses_the_space_and_then_both_its_ledgers` in the simulator.

# A former owner that loses both its ledgers brings back a refused write

**Open.** Found by a model testing the [fix](refused-write-is-saved-after-its-space-moves-back.md) for a space that moves off a dead owner and back.

**How it shows.** An owner logs a write alone and dies, the author is revoked, and the space moves off that node. The node returns, and the write is refused. Then the node loses both copies of its ledger.
It hands the space over as a late backup would, which closes it, and after `cluster open` every device gets the write. If the space has moved back and the index is lost too, the write is saved and nothing closes.

**Cause.** The record stays in the log, and only the ledger and its imprint in the index say that it is dead. Without them it looks like a saved change that the cluster has lost.

**What stands in the way.** A note in the log could say that a space was lost or dropped. That is a new kind of record, which the replay, the salvage and the handover would all have to obey,
but not where a restore has made those records the last copies. It was not built: a mistake there loses saved changes, and it was found too late to be tested well.

**Test.** `refusals::it_stays_refused_if_that_owner_loses_the_space_and_then_both_its_ledgers` in the simulator is expected to fail.

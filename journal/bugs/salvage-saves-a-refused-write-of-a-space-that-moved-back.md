# The salvage saves a refused write, in a space that has moved off its node and back

**Found by** a model testing [two](refused-write-is-saved-after-its-space-moves-back.md) [fixes](salvage-saves-a-refused-write.md) of refused writes that were saved.

**How it shows.** An owner logs a write alone and dies, the author is revoked, and the space moves off that node. The node returns, and the write is refused.
It stops again, with its log damaged past parity, and the space moves back to it. At its start it sets the log apart and takes up the new map. The salvage then logs the write, and every device gets it.

**Cause.** A node that gains a space drops what it has from before, but `adopt` looks only at the spaces of the present log and of `Ledger::leftovers`. It does not know those of a log that is set apart.

| a fix could | but |
|---|---|
| mark such spaces as dropped when the log is set apart | the handover after a restore reads the same log, which may have their only copy |
| have `adopt` drop them from the old log too | a drop is an offset in the present log, and that is empty. The old log would need a durable mark of its own, which the salvage obeys and the handover does not |

**Fix.** Neither, since a mistake there loses saved changes. The device lists such a write as [in doubt](../refusals-in-doubt.md), and reports it as saved if it turns up.

**Test.** `refusals::its_author_learns_its_fate_if_that_owner_sets_its_log_apart…` in the simulator.

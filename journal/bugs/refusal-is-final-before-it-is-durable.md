# A refusal is called final before it is durable

**Found by** a model reading what a device takes for durable when it opens.

**Symptom.** A device that had listed a refusal was killed before the fsync, and the fsync at its next opening failed. It then called the refusal final.
A power cut would have put the write back in the outbox, and a new grant would have saved it. The list is also read again after any failed commit.

**Cause.** A refusal is final only once its commit is durable. That commit was known only in memory, and reading the list took every entry for durable.

**Fix.** Reading the list asks the store which keys the commits since the last fsync have written, as reading the outbox does.

**A wrong guess.** The first test waited for the write to be in doubt before the kill. Until the fsync, its state is still unsaved, and only the list has it.

**Test.** `refusals::a_refusal_that_a_power_cut_can_undo…` in the simulator.

# A saved write is listed as unsaved again after a failed commit

**Found by** a model that checked a record of clients' requests, with some of a device's writes to its disk failing for lack of room.

**Symptom.** A write was answered as saved, and `unsaved` then listed it until it had been offered again. Nothing was lost.

**Cause.** A change leaves memory's outbox before its commit. If that fails, the outbox is read again, and what is saved is taken from stored verdicts and from the outbox in memory. A verdict that was not stored yet was in neither.

**Fix.** A space lists the changes that the open commit takes out, until it has succeeded. One that was only shown, and is back in its batch, stays unsaved, since the batch would otherwise count as saved too.

**Cost.** 48 bytes for each change of one commit.

**Test.** `saving::a_saved_write_stays_so_if_the_commit_fails…` in `crates/replica`.

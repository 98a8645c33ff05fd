# `wait=saved` calls a dropped write queued

**Found by** a model testing the clients.

**Symptom.** An edit waited while its object was erased. The answer was 202, which says that it stays queued, with nothing unsaved or refused.

**Cause.** Every failure of the wait but a refusal became 202, so that none would read as "nothing was written".

**Fix.** It gives `erased`. In a batch the other writes are still saved, so the answer lists this one in `passed_over`.

**Test.** `puts::a_write_that_an_erasure_drops…` in `crates/cli`.

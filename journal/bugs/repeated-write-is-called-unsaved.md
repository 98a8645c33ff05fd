# A repeat of a saved write is called queued

**Found by** a model testing the clients.

**Symptom.** A keyed repeat with `wait=saved` gave 202, "queued, but not saved in time", and `wait_saved` gave `not_held`. The write had long been saved, and its object was edited and not held.

**Cause.** A change that has left the outbox counts as saved only if its object shows it, as a head or as content.

**Fix.** The key's record proves that the change is its object's first, and the cluster shows no object without that. So a repeat notes it among the changes that were lately saved.
Trusting the parents that a caller passes to `wait_saved` would have confirmed an invented change.

**Test.** `resuming::a_repeated_write_is_known_to_be_saved…` in `crates/device`.

# Repeating a refused keyed write succeeds

**Found by** a model testing damage.

**Symptom.** The repeat reported success, and nothing was queued.

**Cause.** The key gave its change without a look at where that was.

**Fix.** It fails with `refused`, and says to retry or discard. Queueing it again would offer it without the rest of the list that it may follow.

**Test.** `keys::a_repeated_keyed_write_fails…` in `crates/device`.

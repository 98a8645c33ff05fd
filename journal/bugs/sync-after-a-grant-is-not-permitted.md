# A `sync` after the grant is not permitted

**Found by** a model testing access.

**Symptom.** On a slow link, a `sync` that was called after the grant had been saved failed with `not_permitted`.

**Cause.** It joined a subscription that was on its way, and got that one's older answer.

**Fix.** A refusal ends only the calls from before its subscription was sent. A later one has the device ask again.

**Test.** `access::a_sync_that_is_called_after_the_grant…` in the simulator.

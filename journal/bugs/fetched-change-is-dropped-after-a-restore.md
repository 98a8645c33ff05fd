# A device drops a fetched change that a restore has lost

**Found by** seed 29259. **Fixed** in 0.9.0.

**Symptom.** The device never offered the change back. Its own edit on top could not be saved, and was shown as a head beside an ancestor.

**Cause.** Fetched changes wait for a barrier of each new subscription. If their tree was pending or skipped, passing it counted as proof that the index covers them.
That holds only for changes which this cluster is known to have, and these were fetched before the restore.

**Fix.** A barrier says nothing of a change that was fetched in an earlier subscription. If the index has not been seen to cover it by then, it is offered, and a barrier counts again after its verdict.
Without a loss nothing is offered, since the device [always finds out](../fetching-ahead.md) which fetched changes new heads cover.

**Test.** `fetching::a_fetched_change_that_a_restore_has_lost_is_brought_back…`, with a planted bug.

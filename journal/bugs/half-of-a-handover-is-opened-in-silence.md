# If a removed node is down for a minute in its handover, `cluster open` opens half a space

**Open.** No fix has been tried.

**Found by** a model testing restores. The node was killed in its handover and stayed away for 65 s. `open` gave no warning, and about 500 of 3,001 objects were back. The node handed over no more when it returned, though its folder had the rest.

**Cause.** The cluster's nodes keep a former node in memory only, and forget it after 60 s of silence even if its handover is unfinished (`restore/former.rs`). An open cluster takes no parcels.

**Test.** `losses/half_of_a_handover_is_opened_in_silence` in `checks/bugs`, which is expected to fail.

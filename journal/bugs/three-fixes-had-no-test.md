# Three fixes had no test, and CI never ran the large pull

**Found by** a review of the history.

| fix | its test now | without the fix |
|---|---|---|
| No dialling without a pause under an offer (307c998) | `dead_ends::nodes_that_close_each_connection_under_an_offer…` | 734 dials, against 170 |
| The search for long histories ends among damaged keys (ba6f195) | `the_search_for_long_histories_ends…` in `crates/store` | it does not end |
| Probing goes on across a reload of the outbox (4231aec) | `probing_goes_on_when_the_outbox_is_read_afresh` | probing is off |

**What failed.** Two forms of the first test passed without its fix. Their write came before the hung node had begun to close connections, so the device was already
probing, and probes have pauses of their own. For the third, no story in the simulator told the two builds apart: a full quota and a failed fsync both sent the same 25 kB. So its test is of the one function.

`.ci/steps/50-large-pull` runs the pull of 400,000 trees.

# Damaged payloads moved no metric and logged nothing

**Found by** a model testing the operator's tools.

**How it showed.** Every payload file of a node got a wrong byte. All were fetched again, and the alert for disk damage could not fire.

**Cause.** Nothing counted them.

**Fix.** A payload that is found damaged, or gone from a running node, is logged and counted in `repaired_trees_total`. That metric is in the shipped alert already, so installed rules need no change.

**Test.** `payloads::files::a_damaged_payload_is_counted_for_the_operator`.

# Once one large payload is lost, `verify` calls a node sound that lacks all later ones

**Found by** a model testing the operator's tools. One photo was lost everywhere, and accepted. Fifty later ones were removed from a stopped node's folder, and `verify` exited with 0.

**Cause.** A third copy follows its change, so `verify` excuses a missing file from the first record on that the node knew to lack one. A payload that never comes held that mark back for good.

**Fix.** The ledger also says how many payloads the node lacks, and up to where it has looked. `verify` fails if more are missing. The list itself would not fit, since there can be millions.

**Cost.** Past the first lack, `verify` gives a number and no names.

**Test.** `damage::verify_tells_of_a_missing_payload_after_one_that_is_lost_everywhere` in `crates/node/tests/cluster`.

# Two puts at once leave a row that neither put

**Found by** a model testing apps.

**Symptom.** Two threads of one device put one name. In about a third of the pairs, the object had fields of both rows, and no conflict.

**Cause.** Both worked out their difference from the same earlier puts, away from the replica's lock.

**Fix.** Calls take turns at their objects, in order of arrival. Calls with no name in common do not wait for each other.

**Rejected.** The plan was to commit only on the heads that were read, and else to prepare again. But a batch of 2,000 rows would start over whenever a crew edited any of them, and in a busy space never end.
A change that arrives during a put is concurrent with it in any case, just as if it had arrived a moment later. One lock for all puts would let a long batch hold up a small put.

**Test.** `puts::puts_at_once_on_one_device…` in `crates/cli`.

# Writers at different owners pass the limit on types together

**Found by** a model testing large data on real processes.

**Symptom.** Three writers each added 3,000 types at once, and all were saved.

**Cause.** Each owner went by the types in its own log.

**Fix.** Past a third of the limit, an owner [claims](../../docs/internals/claims.md#new-types) the right to add types, and waits for both co-owners. Three owners below a third cannot pass it, so ordinary spaces make no claim and wait for nobody.

**Not chosen.** A claim for every new type would have each new period contested. Waiting for an absent owner, or for the claim of a crashed one, would stop a space's new periods for a limit that only guards against a mistake. So the quota stays while one is away, and [after a restore](../limit-on-types.md).

**Wrong guess,** found by a model testing the fix. An owner that had once waited kept its claim for 15 s more, so three photos of new types took 40 s. It now ends when the batch is logged (`crowded_types`).

**Cost.** Past 1,365 types, a batch with a new one waits for the slower co-owner, and takes turns with other owners'.

**Test.** `saving::writers_at_different_owners…` in the node, and the case `writers_pass_the_limit_on_types_together`.

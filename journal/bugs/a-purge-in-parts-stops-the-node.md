# A purge in a part of a batch stops the node

**Found by** a model testing overload on real processes, with a generator of odd frames. **Fixed.**

**Symptom.** A key with no role sent one `OfferPart` whose record was a purge. The node panicked and exited. Sent to each owner, it stopped the cluster.

**Cause.** Gathering weighed a record by `parents[1..]`, and a purge is the one change with no parents. What may be in a batch was checked only much later, when the batch was decided.

**Fix.** A record now weighs itself, with no slicing. Its shape is checked beside its signature, for all three ways of offering: a purge and an edit of the members stand alone, and are inline.
Intake meets no other, and its own checks of those things are gone. So a stranger's misshapen batch is now called invalid, where it was not permitted.

Unknown extensions are still refused only when the batch is decided. A later release may have saved one, and a repeat of that has to be answered as saved.

**Test.** `nonsense::a_purge_that_comes_in_parts…` among the node's tests. `nonsense::no_role_stops_a_node…` sends seeded, signed nonsense and extreme requests as a stranger, a reader, a writer and an admin.
Both met the panic before the fix, the second in its first seed.

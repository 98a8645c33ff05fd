# A giver's lag is taken for damage

**Symptom.** In a bulk load with no faults, an owner that was far behind logged "stored data is damaged: a copy's heads do not add up to its giver's sums".

**Cause.** The taker starts from its own index, and replaces the trees that the giver has changed since a cursor. That gives the giver's sums only if two things hold, and nothing ensured either.

1. *The giver's index has all that the taker's has.* The taker waited for an acknowledgement of its log as it was when the transfer began. But it notes its index later, when it asks,
   and an acknowledged change is logged, not indexed. A node that comes back from an absence has nothing so new. One that falls behind while it runs does.
2. *The taker's index has all before the cursor.* The cursor was that of the fsynced log, which the index trails under load.

The first is reproduced, and the second was found by reading. Which of them the load met is not known.
The guess that indexing meanwhile, or a second transfer, spoils the sum was wrong: each transfer has its own snapshot and tally.

**What it did.** The digest that failed the check was never reported, and the error only ends the transfer: it starts no mending or quarantine. But the node then asked for every head, 66 bytes each.
That adds up to the giver's digest, so in the simulator its report went back from 1,581 objects to 1,580. Such a digest has `"serving": false`, and no vote or answer uses it.
Also, a type that only the taker had got no sums from the giver, and so entered the digest unchecked.

**Fix.** The giver sends a tree as soon as it indexes it, so the first difference heals by itself. Until the sums of every type have agreed once, the tally shows nothing and goes on.
After 5 s, the lag at which a stream counts as far behind, the node asks for every head as before. A difference after an agreement is still damage. The cursor is now that of the index.

| option | why not |
|---|---|
| ask only once the giver has acknowledged the log as of the snapshot | Acknowledged is not indexed. |
| the giver waits until it has indexed all that it had logged when asked | With the third owner away, only the taker's acknowledgement lets it index, and that comes after the replay. No heads would come. |
| never fall back | A head that came wrong never heals. |

So a giver that cannot index for over 5 s still takes the report back to its own digest, until it can.

**Test.** `far_behind::it_waits_for_a_giver…` in the simulator, with a planted bug, and `…it_asks_for_every_head…`. Three more are in `crates/store/tests/store/copying.rs`. The earlier cursor has no test of its own.

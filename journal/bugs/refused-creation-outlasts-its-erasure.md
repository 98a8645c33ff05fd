# A refused creation outlasts its erasure

**Found by** the simulator's mixed family, seeds 58, 106 and 253.

**Symptom.** A tablet's new object was refused for certain, then erased, and its period expired while the tablet was away. The write stayed on the refused list.

**Cause.** The device asked no node about an expired object that was never saved. But a purge takes only the root, so such an object can be erased too.

**Fix.** It asks about every expired object on the list, after each opening and each cutoff.

**Left.** The device's node may never have had the purge: it was down from before the erasure until after the expiry (seed 247), was refilled, or has gained the space. It then finds nothing, and the write stays listed.

**Tried, and undone.** Having a cutoff spare purges, in the one rule that says what is dead. A refill then left out a saved change, which only a comparison of digests found. Six other scenarios failed too, since asking whether a whole type is dead goes through that rule.
Copies, packs and the feed would all need a type that is dead but for some records. The other way is for `cluster expire` to sign the erased ids into the membership, which every device then keeps for good. That was not built.

**Tests.** `erasure::the_refused_list_gives_up_an_object_that_was_never_saved…`. `so_it_does_after_the_nodes_have_been_refilled` is expected to fail.

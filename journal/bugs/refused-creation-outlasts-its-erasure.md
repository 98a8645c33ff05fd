# A refused creation outlasts its erasure

**Found by** the simulator's mixed family, seeds 58, 106 and 253.

**Symptom.** A tablet's new object was refused for certain, then erased, and its period expired while the tablet was away. The write stayed on the refused list.

**Cause.** The device asked no node about an expired object that was never saved. But a purge takes only the root, so such an object can be erased too.

**Fix.** It asks about every expired object on the list, after each opening and each cutoff.

**Left.** The device's node may never have had the purge: it was down from before the erasure until after the expiry (seed 247), was refilled, or has gained the space. It then finds nothing, and the write stays listed.
Five more seeds were traced at 50032ee7, and in each the node answers `Absent`. In 9600741, 9601063 and 9601177 it was cut off, and in 9600050 and 9601246 its disk was replaced.
In 10001263 it had gained the space, and in five seeds of a variant with many restores the whole cluster had gone back to a backup.
It need not be that nobody sends the purge. In 9600050 the node logs it, but behind the cutoff, since the membership goes first. A purge that is dead by then is not listed.

**Tried, and undone.** Having a cutoff spare purges, in the one rule that says what is dead. A refill then left out a saved change, which only a comparison of digests found. Six other scenarios failed too, since asking whether a whole type is dead goes through that rule.
Copies, packs and the feed would all need a type that is dead but for some records. The other way is for `cluster expire` to sign the erased ids into the membership, which every device then keeps for good. That was not built.
Nor were two ways among the nodes. Listing a purge that is logged but dead would mend one of the five seeds. Owners could tell each other the ids that they have listed, but all of them at each link's start, since such an id has no place in the log to go on from. A device that asked before they had come would still keep its write.

**Tests.** `erasure::the_refused_list_gives_up_an_object_that_was_never_saved…`. `so_it_does_after_the_nodes_have_been_refilled` is expected to fail.

# One lost payload stops a space if both pledged owners restart at once

**Found by** a model testing the core.

**Symptom.** A payload is lost everywhere, one owner is dead, and the other two are pledged. Either can restart alone. If both do, they waited until the dead one was back or given up.

**Cause.** [Witnesses](lost-payload-blocks-replacing-a-dead-node.md) were kept in memory, so after both restarts only the dead holder's answer could show that the payload is lost.

**Fix.** The ledger names, for each space, the set of lacking payloads if all of them are lost (`payloads/recollection.rs`). One disk's word is worth nothing, since it may be old. But at most one of the two has lost data.
So if both recall the loss, and each has the other's note, then one is a true witness that holds the other's note, which was proof already.
A node erases the entry, durably, before it goes without a payload of that space for lack of room. Otherwise a note given then would pass for proof.

| other option | why not |
|---|---|
| believe a stored finding | an old disk has not seen the payload come back |
| take it for lost if both lack it | one may have been wiped, and the other never have had room |
| store each lost payload | there can be millions |

Neither model has both pledges and searches, so only this argument and the simulator check it.

**Cost.** 40 bytes of the ledger for each such space, and one write of the ledger in a turn that has such a finding.

**Test.** `payloads::lost::a_lost_payload_holds_up_no_restart_of_both…` and `an_old_disk_that_recalls_a_loss…` in the simulator's scenarios.

**A gap, found by a review.** A node kept the ledger's entry although it had heard that a holder has the payload again. After that holder's death, a rollback of the other and its own restart, it would have been ready without it. It now drops the entry on hearing so. The test is `a_node_that_has_heard_of_a_payloads_return…` in `crates/node/tests/cluster/recovery/lost_payloads.rs`.
Its first two forms passed without the fix, since the pledges ended before the node heard.

**A window, found by a review.** The entry reached the disk up to a second after the finding, and each stage of the map outdated it. Both still waited if they restarted then.
It is now durable before the node goes on, and holds for a whole map, as a witness does. The tests are `both_can_restart_the_moment…` in the same file.

**One of several.** The entry names the whole set. From when one of several lost payloads began to come back, it proved nothing of the others, nor after a file was put back by hand.
The ledger now also lists up to 1,000 lost records, and durably strikes one out when a holder is known to have it. That costs up to 5 kB, and a write of the ledger for each that comes back. The tests are `both_can_restart_…one_of_several…`.

**Open** beyond that number, for the reasons below. `both_can_restart_while_one_of_over_a_thousand…` is expected to fail.

| considered | why not |
|---|---|
| store an offset before which all that is missing is lost | two owners that had both lost a file would give up a payload that the third has |
| store which of the set are coming back | that has to be durable before each arrives, so a restore would write the ledger for each of perhaps millions |

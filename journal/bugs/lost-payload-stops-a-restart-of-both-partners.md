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

**Cost.** 40 bytes of the ledger for each such space. The two still wait if they restart within a second of the finding.

**Test.** `payloads::lost::a_lost_payload_holds_up_no_restart_of_both…` and `an_old_disk_that_recalls_a_loss…` in the simulator's scenarios.

**A gap, found by a review.** A node kept the ledger's entry although it had heard that a holder has the payload again. After that holder's death, a rollback of the other and its own restart, it would have been ready without it. It now drops the entry on hearing so. No test forces that order.

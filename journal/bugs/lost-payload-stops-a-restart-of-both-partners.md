# One lost payload stops a space if both pledged owners restart at once (open)

**Found by** a model testing the core.

**Symptom.** A payload is lost everywhere, one owner is dead, and the other two are pledged. Either can restart alone. If both do, they wait until the dead one is back or given up, and now say so.

**Cause.** [Witnesses](lost-payload-blocks-replacing-a-dead-node.md) are kept in memory, so after both restarts only the dead holder's answer can show that the payload is lost.

**Not fixed.** Storing the finding is wrong on an old disk. That both lack the payload is not enough either: one may have been wiped, and the other never have had room. What should work is to store with each note
whether it was given without any excuse of room, and to let the holder of such a note testify even while it is starting, without that making the asker a witness.
Neither model has both pledges and searches, so nothing could check that argument, and a mistake in it would give up a saved payload.

**Test.** `payloads::a_lost_payload_holds_up_no_restart_of_both…` in the simulator's scenarios, which is expected to fail.

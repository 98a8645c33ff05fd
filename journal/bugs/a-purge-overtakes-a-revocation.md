# A revoked device is sent a later purge

**Found by** a seed of the simulator's mixed faults.

**Symptom.** A node with a nearly full disk sent a tablet a purge that was written after the tablet's revocation had been saved.

**Cause.** Deletions overtake a stream. The revocation waited behind changes that did not fit, and a node serves for 5 s after its last barrier. A cutoff follows the members' earlier edits and so brings them, but a purge follows none.

**Fix.** The shipper sends the saved heads of the members ahead of a purge, unless they are acknowledged. A follower of any release logs them as it would a cutoff.

**Test.** `revoked::a_purge_does_not_overtake_a_revocation…` in `crates/node`.

**Cost.** One more read for each space in a frame of purges.

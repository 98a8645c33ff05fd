# One lost payload kept a dead node from being replaced

**Found by** a model testing the operator's tools.

**How it showed.** A restore had lost one photo. Much later a node died. `replace-node` never ended, and a clean restart of either other owner stopped the space, although they held each other's notes.

**Cause.** Giving a payload up needs an answer from every holder, and was kept in memory alone. A new or restarted node could never come to it again.

**What would have been wrong.** Storing the finding, or taking one co-owner's word for it. The payload may since have come back from its author, and been saved on this node, whose disk is old, and on the absent one.

**Fix.** A node that has found a payload lost, and has not had it since, is a *witness*. Saving takes two owners, so two witnesses among the three show that the loss stands.
For a restart there is only one. But a node proves each loss again before it writes a note, and from then on the pledger saves nothing without it. So the note's holder can testify for both.

**Tests.** `payloads::lost::a_lost_payload_holds_up_neither…`; the model's `OneWitnessIsEnough` and `OldWitnessesAreEnough`. The model of payloads has no pledges, so the note's part rests on the argument above and the scenario.

**Cost.** 70 bytes of memory for each lost payload. A note waits a beat and a round trip longer while any is lost.

# A refilled owner sends a tablet everything again

**Found by** the Larkspur workload, and traced by a model testing stalls.

**Symptom.** A tablet that had missed 1 MB was sent all 22 MB of its type when it went back to an owner that had been wiped and refilled.

**Cause.** Co-owners follow a wiped node's log while it still waits for its copy, and put their places in it into devices' cursors. The copy is appended later, so the whole space follows such a place.

**Fix.** An owner takes no cursor from before the start of that space's copy. The device is then placed by its samples, like any without a cursor.
Refusing cursors up to the copy's end would be wrong: samples lead to places within it, and a catch-up from there must be able to resume.

**Cost.** One round trip and the samples, once.

**Tests.** `a_refilled_owner_sends_a_tablet_only…` in the simulator, and `late/refilled_owner_sends_a_tablet_everything_again` in `checks/bugs`.

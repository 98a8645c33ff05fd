# A far device is handed to a relay in the middle of a burst

**Found by** the simulator, in seed 12301484 of 0.10.0.

**Symptom.** A tablet's digest still differs 60 s after the last write. It does not claim to be in step, and agrees a little later.

**Cause.** Its link has 20 kbit/s and round trips of 5 s. A backlog of another tablet makes the space hot, and 6 s into it the owner hands this one to a relay. The relay has been let go by the time that it arrives, and sends it back.
The two dials take 31 s, and the next owner gives content its 20 s anew before it sends heads. A far device was protected from moves only until its digests had matched once, which this one's had.

**Fix.** A far device moves only while its session has no round or flush under way.

**Wrong guess.** That the session's `behind` would tell. It is set only when a round ends, so it is false all through the first long one. The 20 s are 10 s with frames of the usual size, but this seed's nodes have tiny ones.

**Cost.** A far device that never rests stays with its owner, as it already did if it never matched.

**Test.** `relays::far_devices::far_devices_that_have_been_in_step_are_not_handed_on…`. The seed passes on 0.10.0 with the fix, but takes another course long before that burst, so it proves little.

# An upload crawls for good after a dip in the link's rate

**Found by** the simulator, in seed 7036320 of 0.7.0.

**Symptom.** After its node had paused, a photo went up at one piece of 2 kB in each round trip of 5 s, for as long as the connection lasted.

**Cause.** When the rate falls to a quarter, a device lets the link empty, and then sends a probe to learn whether the path has become longer. An upload also gets a turn now and
then, whatever the window says. That turn came ahead of the probe each time, so the link was never empty when the probe was due.
The first guess was a round trip that had been measured too short. Printing the state of the path showed that it was right, and still draining after 380 s.

**Fix.** The probe that is due goes ahead of any frame.

**Test.** `thin_links::an_upload_has_its_pace_again…` in the simulator: 314 s before, and 69 s after. Pausing the node, as the seed did, only made the device leave it, so the scenario thins the link for 16 s.

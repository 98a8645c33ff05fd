# A device that goes back to its own owner is sent everything again

**Found by** the simulator, in seed 162, before the release of 0.8.0.

**Symptom.** A device that was in step changed owners by itself, and was sent 850 kB that it already held.

**Cause.** After 30 to 120 s at another owner, a device goes back to its first choice. It did so even if its cursors had no recent position in that owner's log, as
when the two owners are cut off from each other.

**Fix.** It stays until a cursor has such a position.

**Cost.** In a space that nobody writes to, a node that has missed changes gets its devices back only after the next write.

**Test.** `links::a_device_goes_back_to_its_own_owner_only…` in the simulator: 810 kB before, and under 50 kB after.

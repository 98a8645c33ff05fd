# A joining tablet is told that it may not write

**Found by** a test of the command line on a busy machine, once joins came through the feed. **Fixed.**

**Symptom.** A writer that had only just joined got `not_permitted`. If it went offline at that moment, that lasted.

**Cause.** A join gets the membership's changes from the first on, and the tree is whole after each. The device judged its role by a state from before its own grant.

**Fix.** Only a device that the membership names is served. So until it names this one, the role counts as unknown.

**Test.** `getting_in_step::a_new_tablet_may_write…` in the simulator.

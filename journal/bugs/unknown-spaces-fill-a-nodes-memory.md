# A stranger's unknown spaces fill a node's memory

**Found by** a model testing bad input, with a client of its own. **Fixed.**

**Symptom.** Frames of 70 bytes that named random spaces added over a gigabyte to a node in 25 s.

**Cause.** The node kept empty members for any space that it was asked about, until its next sweep. Subscriptions left read barriers in the same way.

**Fix.** No members are kept of a space that the log has nothing of. Barriers are swept as soon as their number has doubled.

**Test.** `nothing_is_kept_of_spaces_that_the_log_lacks` in the node, and the case `a_stranger_that_names_unknown_spaces…`. The early sweep has none.

# A device takes its hung disk for a slow node

**Found by** the simulator, seed 54474. **Fixed.**

**Symptom.** A tablet whose disk hung changed owners every few seconds, and was sent the same catch-up by each.

**Cause.** The whole round was in its inbox, so nothing more arrived, and the node seemed to trickle. The device blamed itself only for an inbox of 256 KiB, or after 30 s without an fsync.

**Fix.** It also does once a frame has waited for half a second, unless that frame waits for the node.

**Test.** `stalls::a_tablet_whose_disk_hangs_in_a_catch_up_does_not_take_its_node_for_slow`.

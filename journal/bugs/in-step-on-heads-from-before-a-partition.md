# A tablet says that it is in step, on heads from before a partition

**Found by** a model testing returning tablets.

**Symptom.** A site's node and tablet were cut off during a catch-up. For 3 to 5 s after they were back, the tablet was in step and 2 s behind, without 1,000 objects that had been saved 33 s before.

**Cause.** The tablet finished its old round. A cut's age was the time since the node's *next cut*, or since its *latest* barrier. A node that was cut off takes the next cut only once it is back, and by then has a fresh barrier.
So two facts about other things stood in for one about the cut. A paused node and a late relay had the same mistake.

**Fix.** Each cut keeps the start of the last barrier that had passed while no change followed the cut, and its age counts from that.

The device had a like mistake: `in_step` went by a beat's arrival, although `seconds_behind` counted its time on the link. Beats that had waited in a socket put it in step. That time now counts too, beyond what the link usually takes, if that is over 5.5 s. Without that margin, a model testing the fix saw `in_step` flap once round trips had grown to 5 s.

**Cost.** In a busy space `seconds_behind` is higher by up to an owner's heartbeat, or a relay's second.

**Tests.** `staleness::a_round_that_is_finished_after_a_partition…` and `beats_that_have_waited…` in the simulator, and `tablet_says_in_step_on_a_cut_from_before_a_partition`.

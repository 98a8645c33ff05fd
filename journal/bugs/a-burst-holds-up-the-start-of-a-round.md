# A burst holds up the start of a sync's round, and all other types

**Found by** a scenario of the simulator, which began to fail when other work shifted its timing. **Fixed.**

**Symptom.** A tablet on 8 Mbit/s called `sync` just after 15 MB of photos were saved. A work order that was saved next took 15.7 s to reach it.

**Cause.** The photos had begun to go out as a flush, which goes ahead of all else, 58 ms before the barrier passed. A flush gave way only to a round that had begun,
and a sync's round begins at its first turn. The first guess, the order of types and the shared goals, was wrong: a trace showed no round at all in those 15 s.

**Fix.** A flush also gives way to a round that is due.

**Test.** `getting_in_step::live_changes_pass_a_backlog_of_another_type…` in the simulator.

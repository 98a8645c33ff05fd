# A revoked device whose writes waited for a dead owner was not told

**Found by** a model testing the fixes to undecided writes, on real processes.

**How it showed.** An owner died with a tablet's batches in hand, and the tablet was revoked. For minutes it did not say so, took further writes, and offered its whole backlog with each subscription.

**Cause.** A denial is final only after an appeal, in which the device offers its membership. An appeal that is put off is made again. But any verdict that put anything off counted, and each subscription brought a round of `Undecided` for the outbox.

**Fix.** The device keeps the ids of all that it has appealed with, and heeds only verdicts on those: `hear_appeal` in `replica/src/stream/denial.rs`.

**Test.** `refusals::a_device_whose_writes_wait_for_an_absent_owner_is_told…` in the simulator.

**Cost.** None.

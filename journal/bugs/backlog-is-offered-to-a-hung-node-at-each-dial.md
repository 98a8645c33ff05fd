# A backlog is offered to a hung node at each dial

**Open. Found by** the simulator, in seed 56431.

**Symptom.** A tablet could reach only one node, whose disk hung, so that it closed each connection at once. At every dial the tablet offered its twelve unsaved writes again: 293 kB in 25 s, where the simulator allows 200 kB. The writes stayed in its outbox. The seed stops at that check, so its later ones have not run.

**Cause.** A connection that is closed at once counts as a failed offer only on a link that is not thin. This one had 1 Gbit/s, but the device had measured 128 kB/s down and nothing up, and so took it for thin. It never went over to offering one batch at a time. Why the measure was so low is not known. Nor has the traffic of a larger backlog been measured.

**No fix was tried.** Without the condition, a thin link that is often cut would pass for a cluster that saves nothing.

**Test.** The seed itself, as `should_panic` in the simulator's `seeds.rs`. It has no scenario yet, so a change to the protocol can make it pass without fixing anything.

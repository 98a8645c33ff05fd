# A tablet went on probing after its probe was saved

**Found by** the simulator, in one seed of 49,000.

**How it showed.** The cluster could save again after an outage, but a tablet sent its backlog one write at a time, seconds apart.

**Cause.** Only a verdict on a queued change ended the probing. Probes go round the owners, so the feed of one owner can show a probe before another's verdict arrives.
The change has then left the outbox, and its verdict is ignored.

**The same mistake elsewhere.** Each time that a device gives up on an owner, it waits twice as long for the next, and only a verdict undid that. So long after the outage, the first write
to meet a hung disk took 3.3 s in place of at most 1.3 s. The window of offers also grows by verdicts alone. That was left, since a narrow window stops nothing.

**Fix.** Whatever shows a change to be saved, a verdict or the feed, ends the probing and the longer waits. `mark_saved` in `replica/src/outbox/confirming.rs` does that.

**Tests.** `dead_ends::a_tablet_offers_everything_once_the_feed_shows…` and `a_tablet_soon_leaves_a_hung_node_once_the_feed…` in the simulator.

**Cost.** A device that learns of an older save during an outage sends two more flights of offers before it probes again.

# `seconds_behind` leaves out the time on the link

**Found by** a model that checked a record of clients' requests, and by a model testing the commands.

**Symptom.** Behind a queue of 3 s, or at a round trip of 4 s, it was 0.3 while the device lacked a change that had been saved seconds before. `import` took it for proof of having caught up, and [doubled files](import-gives-up-on-a-cluster-in-reach.md).

**Cause.** A beat was dated by its arrival.

**Fix.** A beat carries a stamp of the node's clock. The echo of a probe shows the latest that this clock can read, so the device has a bound on the beat's time on the link, whatever queue has built up since.
`in_step` still goes by the arrival, since a link that is only long would otherwise never be in step.

**Not done.** Subtracting the measured round trip. That follows a growing queue only after half a minute, and other programs' traffic makes one.

**Cost.** Two bytes in each beat, and a probe every 20 minutes on a hushed connection, against drift. `seconds_behind` is higher by up to a round trip.

**Test.** `field_cases::staleness::the_time_that_a_beat_has_spent_on_the_link_counts_too`.

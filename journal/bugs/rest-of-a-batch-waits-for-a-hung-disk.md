# The rest of a batch waits for a device's hung disk

**Found by** the simulator, seeds 8522, 16350 and 36357 with a hung disk, and 13849 and 18870 with a full one. **Open.**

**Symptom.** A tablet offers a batch again and again, and the node answers `Gone`. It ends once the disk works.

**Cause.** One change of the batch has expired. The rest can go only after the tablet has stored the cutoff and split the batch.
With a flush that hangs it takes no more frames. With a full disk, its reserve was spent. The simulator's reserve is 8 KiB.
With a real one of 1 MiB and up to 3 MB of expired writes, the rest was saved within 0.3 s in ten trials.

**Why it is open.** Letting the membership pass the backlog is not enough, since comparisons and signatures need jobs, which a hung disk can hold up too.
The device would have to check the cutoff and split the batch in memory alone, beside a store that knows of neither.

A node could log the live part instead, for devices that say that they expect it. But a device takes a batch for saved once any of it is shown, so its write to the expired object would miss the refused list. That was read through, and not built.

**Wrong turn.** The check of progress was first made to excuse such writes. That was taken back.

**Test.** `retention::a_tablet_whose_flush_hangs_saves_the_rest_of_a_batch_with_an_expired_change`, which is expected to fail.

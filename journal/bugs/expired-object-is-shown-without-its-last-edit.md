# An expired object is shown without its last edit

**Found by** the simulator, in seeds 10012020 and 10017960 of 0.10.0.

**Symptom.** A tablet shows an object at an older head than it has shown before. The object has expired by then.

**Cause.** The tablet still has its own edit in the outbox. It offers the edit, is told `Gone`, and looks up the membership. The cutoff that it found so was enough to take the edit out,
but the object goes only once the feed has brought that cutoff and it is stored. A cutoff whose commit had failed stayed in memory, and did the same.

**Fix.** Only a stored cutoff counts, so the edit and its object go in one commit. Both shortcuts are deleted.

**Cost.** They were there so that [the rest of a batch](rest-of-a-batch-waits-for-a-hung-disk.md) is saved while the disk hangs or is full. That now waits for the disk, as new writes do. Other batches go on.

**Tests.** `retention::a_tablet_whose_flush_hangs_shows_an_expiring_object_with_its_edit…` and the one after it.

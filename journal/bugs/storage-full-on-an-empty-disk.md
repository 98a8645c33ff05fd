# Writes fail on a sound, empty disk

**Found by** models testing the library, the platform and links.

**Symptom.** On a slow disk, writes gave `storage_full` beside 66 GB of room. After a step of the clock or a freeze, they gave "the disk does not answer".

**Cause.** The store refused commits while 60 MiB waited behind a flush, with the error of a full disk. And the 30 s after which an fsync has hung were a difference of two times.

**Fix.** Writers wait for the flush, away from the lock. After 10 s they go ahead, and their own fsync shows whether the disk is slow or hung. Those 30 s are now watched in steps of a second, and a gap counts for two at most.

**Cost.** Beside a flush that never ends, each thread can still add one write to memory every 10 s.

**Test.** `outcomes::a_slow_flush_has_writers_wait…` and `a_jump_of_time…`.

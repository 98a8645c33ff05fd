# A device's dropped content file comes back after a power cut

**Found by** the simulator, in seed 10021326.

**Symptom.** A tablet keeps an erased object's content in `store/content`, two minutes after the erasure. Nothing on its disk was damaged.

**Traced,** by listing the type's files at each step.

1. An earlier erasure has the tablet copy a type from file 1 to file 2. It deletes file 1.
2. It loses power 4 ms later. Its commit log still has an object's content twice, as it arrived and as it was copied.
3. File 1 is absent at the next start, and is back at its full length after the first flush.
4. That object is erased 5 s later. It is wiped from file 2, and stays in file 1.

**Cause.** After a restart, the first flush writes the commits' content again, in case an fsync of the earlier process had failed. It also wrote what lay before the type's start, whose file had been deleted.

**Fix.** The flush leaves out content that had been dropped when it began, and that of types which were gone by then. Going by what was written since the last flush would also have passed the seed, but not if the type is copied between the restart and that flush. **Cost.** None.

**Test.** `erasure::a_power_cut_while_wiping_brings_back_no_file…` cuts the power at each write.

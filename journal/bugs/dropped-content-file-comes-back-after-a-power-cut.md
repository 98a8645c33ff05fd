# A device's dropped content file comes back after a power cut

**Found by** the simulator, in seed 10021326. It is **open**.

**Symptom.** A tablet keeps an erased object's content in `store/content`, two minutes after the erasure. Nothing on its disk was damaged.

**Traced,** by listing the type's files at each step.

1. An earlier erasure has the tablet copy a type from file 1 to file 2. It deletes file 1.
2. It loses power 4 ms later. Its commit log still has an object's content twice, as it arrived and as it was copied.
3. File 1 is absent at the next start, and is back at its full length after the first flush.
4. That object is erased 5 s later. It is wiped from file 2, and stays in file 1.

**Guessed.** The replay of the commit log writes file 1 again, and nothing deletes a file before the content's start a second time. The failed fsyncs at the erasure seem to play no part. It is not known whether a restart or a later copy removes the file.

No fix was tried: it was found too late for a change to the product. [The other seed with this symptom](erased-content-is-copied-after-damage-to-the-index.md) goes another way.

**Test.** `seeds::a_device_that_lost_power_while_wiping_keeps_no_erased_content` plays the seed, and is expected to fail.

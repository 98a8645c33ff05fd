# A device copies erased content after damage to its index

**Found by** the simulator, in seed 10014972. It is **open**.

**Symptom.** A tablet keeps an erased object's content in `store/content`, two minutes after the erasure.

**Traced,** by searching the tablet's files at each step. The object is erased, and before the tablet hears of that it is killed, and both copies of its index's metadata are damaged. It starts, compares, and hears of the erasure.
It then copies the type to a new file, and deletes the old one. The new file is as long as the old one, and has the erased content at the same places.

**Guessed.** The comparison gives the object its erased head while its history is still held, so the copy takes that along. The purge then wipes nothing, or never comes. Why is not known.

No fix was tried: it was found too late for a change to the product.

**Test.** `seeds::a_device_whose_index_is_damaged_keeps_no_erased_content` plays the seed, and is expected to fail.

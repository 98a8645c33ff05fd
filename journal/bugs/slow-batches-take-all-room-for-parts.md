# Slow batches take all the room for parts

**Found by** a model testing overload on real processes. **Fixed.**

**Symptom.** 54 tablets on thin links each sent a batch of 16 MB, and an office's batch in another space was not saved in 45 s. A reader did the same with 40 short frames every 10 s.

**Cause.** A node set its 512 MiB aside by each batch's stated size, for any member, with no share. Even a repeated part kept the room.

**Fix.** 384 MiB are still reserved that way, with a share for each space and sender. Keys that may not write get only the first 128. The rest is for writers' batches that find no reservation, and is charged as bytes arrive.
There a batch may, for its first 30 s, push out later ones and those that have taken longer. Only progress keeps a batch's room.

**Rejected.** Charging all batches as they arrive lets a crowd fill the memory with none of them whole. Shares alone do not help if the slow tablets are in many spaces.

**Cost.** Fewer slow batches are sure of their room. One that is pushed out starts again.

**Test.** `intake::gathering::tests` in the node, and the cases `a_reader_stops_the_batches_of_all_spaces` and `long_batches_on_thin_links…`.

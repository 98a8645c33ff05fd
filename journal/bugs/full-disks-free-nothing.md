# On full disks, erasing and deleting free nothing

**Found by** a model testing deletions.

**Symptom.** Another program had filled the disks. Nothing was freed that lay before a live batch of 10 MB. And an owner that alone had logged a write never carried out a later erasure.

**Cause.** A log file is packed from its end, in whole batches, and a piece takes twice its length. The reserve had 12 MiB. The owner indexes only what a peer has acknowledged, and its full peers refused that write.

**Fix.** The reserve grows by twice the longest batch. That alone still failed: the search for a piece doubled its reach, and took 6 MB more with the batch. So a long batch is now a piece by itself.
Peers' changes may take a quarter of the reserve. Indexing the deletion without an acknowledgement would break the log's order, and cutting a piece inside a batch would leave ties that lead nowhere.

**Test.** The two cases `…behind_a_large_batch`, and `full_owner_with_an_unsaved_write_never_carries_out_an_erasure`. That one now checks its set-up when the disks fill, since the peers take the write afterwards.

**Cost.** Up to 128 MiB more of reserve, on a disk with under 8 GiB free.

**Again.** The reserve is given up when the disk fills, so whatever filled it could take that too, long before anybody deleted. It was also too short to write a pack again on a disk of gigabytes, and a restart forgot the longest batch.
Now a second file, as long as the longest pack, goes only when a write fails while the log has something to free. The census finds the longest batch.
Writing the pack into that file would beat even a program that takes all room at once, but only for the first pack, since the room that it frees goes the same way.

At first that file came on top of the 12 MiB, and two cases on tight disks no longer fitted. Each now has half. And a model testing the fix showed that it was not given up for logging the deletion itself (`taken_reserves/…`).

**Cost.** Up to 1% of the disk and 80 MiB more, on a disk of over 600 MB with under 8 GiB free.

**A third time.** A case failed once on a busy machine, where its filler seems to have been slow enough to take the first reserve too. The room for a long batch was in that one, and is now in the second, at no cost in room.
The first guess, that the second went too early, was wrong. The case `…once_the_first_reserve_is_taken` failed every time before the fix.

**Left.** A program that takes all room the moment that it is freed. And an owner with more unsaved than its peers' quarter still waits.

# On full disks, erasing and deleting free nothing

**Found by** a model testing deletions.

**Symptom.** Another program had filled the disks. Nothing was freed that lay before a live batch of 10 MB. And an owner that alone had logged a write never carried out a later erasure.

**Cause.** A log file is packed from its end, in whole batches, and a piece takes twice its length. The reserve had 12 MiB. The owner indexes only what a peer has acknowledged, and its full peers refused that write.

**Fix.** The reserve grows by twice the longest batch. That alone still failed: the search for a piece doubled its reach, and took 6 MB more with the batch. So a long batch is now a piece by itself.
Peers' changes may take a quarter of the reserve. Indexing the deletion without an acknowledgement would break the log's order, and cutting a piece inside a batch would leave ties that lead nowhere.

**Test.** The two cases `…behind_a_large_batch`, and `full_owner_with_an_unsaved_write_never_carries_out_an_erasure`. That one now checks its set-up when the disks fill, since the peers take the write afterwards.

**Cost.** Up to 128 MiB more of reserve, on a disk with under 8 GiB free.

**Left.** A node that has restarted since the batch, with more than that free, has forgotten it. An owner with more unsaved than its peers' quarter still waits.

# A failed commit keeps saved photos on a full disk

**Found by** the test below, which had passed until other changes moved its timing.

**Symptom.** Photos had filled a tablet's disk, and were then saved and deselected. They kept their room, and the tablet stayed 16,444 of 50,000 heads behind.

**Cause.** A queued change's payload may go only once its verdict is stored. After a commit had failed, the outbox was read again, and all 59 verdicts counted as unstored, although the store had them. Storing them again needed the photos' room.

**Fix.** Reading the outbox counts only those verdicts as unstored that the store lacks.

**Test.** `full_disk::photos_give_their_room_back_although_the_missed_heads…` in `crates/replica`.

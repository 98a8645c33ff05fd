# Four of the simulator's checks took deletions for losses

The seeds are those of 6018b555. Each of these looked like a loss or a wrong answer, and the first guess each time was that it was one.

| seeds | what the check said | what had happened | the check now |
|---|---|---|---|
| 26982 | a saved change is on no disk | A batch lost an erased change half way up. The wiretap knew batches by their last change, so it joined the start of the erased record to the next one in that place, and never learnt the latter's signature. Disks are searched for that. | It knows a batch by its whole name, as nodes do, and requires pieces that overlap to agree. |
| 36006 | a backup has a part of a batch | The missing change was erased, and the backup had its purge. It was the first to show the purge as saved, which the check took in only when it came to that id. | It takes in all of the backup first. |
| 23264, 23705, 37096, 39840, 45727 | a write is saved that a discard had given up | The app had discarded a write to an expired object. That had left its batch, whose rest is saved. | A write that is listed as expired stands alone. The rest of its batch now has to be saved. |
| 8269 | sound sources are called incomplete | The sources were folders of different ages. The newest was half way through freeing a space that had moved away, and had two changes whose parent was in none of them. The restore said just that. | It allows that report for such trees alone. |

In 8269 the folder still had that parent when it was put back, and its node went on freeing. That is [a fault of its own](a-folder-that-is-put-back-goes-on-freeing.md). The check needs its exception all the same: a later copy of the same folder was half freed already.

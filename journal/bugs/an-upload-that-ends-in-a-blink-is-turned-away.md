# An upload that ends in a blink is turned away

**Symptom.** With the owners apart for 7 s in every 11, an upload of 40 s was saved after 100 s. No release had it.

**Cause.** An owner that is alone keeps an upload for as long as [it has learnt to](upload-crawls-while-the-links-between-nodes-blink.md). But a second rule turned it away as soon as its last byte had come.
The device then went round the owners, set the upload aside, and its growing pauses missed the 4 s in which they were in touch.

**Wrong guess.** That the time went into sending the payload again. The trace shows that the next owner had followed all but 2 s of it.

**Fix.** That rule spares an upload that has earned the long wait. It is saved the moment that a co-owner is back.

**What failed.** Taking the rule out altogether. A photo then stayed 1 s longer with an owner that was cut off for good, and `stalls::no_save_takes_over_two_and_a_half_seconds…` saw 2.51 s.

Seconds until it is saved, in the simulator. The last two rows are with the rule taken out:

| payload, KB | 100 | 380 | 420 | 460 | 480 | 500 | 520 | 540 | 560 |
|---|---|---|---|---|---|---|---|---|---|
| before | 44 | 70 | 90 | 47 | 58 | 100 | 113 | 134 | 55 |
| the device also offers it to the owner that has all of it | 35 | 58 | 44 | 47 | 57 | 68 | 69 | 90 | 55 |
| **the owner keeps it** | 22 | 44 | 44 | 47 | 55 | 55 | 55 | 55 | 55 |
| both | 22 | 44 | 44 | 47 | 55 | 55 | 55 | 55 | 55 |

The device's design is the commit "Offer an upload again to the owner that has all of it".

**Cost.** A complete upload stays with an owner that is cut off for good only after a long blink, and then for as long as an unfinished one would. The device's own wait for a verdict also ends that.

**Left.** The first blink cannot be told from an owner that stays cut off. An upload leaves then, and what the next owner has not followed goes up again, which for 100 KB can be all.

**Tests.** `uploads::an_upload_that_ends_during_a_long_blink_is_saved_soon_after` and `an_upload_that_ends_at_an_owner_that_stays_cut_off_leaves_it` in `crates/replica`.

# An album that could not end was sent again and again

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** In two ways, with no fault.
- 600 payloads of 16,400 bytes were 9.8 MB, and the nodes had 11 MB to spare. About 9 MB went up and was turned away. Its files were freed, so it fitted again: 120 MB in three minutes.
- Under a quota of 60 MB, an album of 100 photos went up half way every 55 s. Meanwhile another tablet's photos were turned away beside 40 MB of room.

**Cause.** Both judged a batch by the wrong size. The first added up lengths, but a file takes whole pages. In the second, a node learns of a quota from the write that fails, and took the limit from that one photo: it barred every other photo, and was believed only briefly, since little seemed wasted.

**Fix.** A batch's sum counts whole pages. At a quota, the limit and the time for which it is believed follow from all that the batch had taken, the batch's claim ends, and its files go as soon as they are known to be nobody's (`payload/src/fetcher/claims.rs`).

**Found in the fix,** by a model testing it. On a fast link several payloads meet the quota together. The first made the node forget their batch, so the second set the limit of one photo again. The batch now stays known (`budget::tests::payloads_that_meet_a_quota_together…`).

**Tests.** `uploads::an_album_that_fits_by_its_length_but_not_in_pages…` and `an_album_that_meets_a_quota…`.

**Again.** Another device's photo that met the quota before the album's files had gone still set the limit of one photo, for about 50 s. Never lowering a limit would have photos sent in vain to a disk that is full for other reasons.
So a failure now counts the files of every batch that has failed in the last 15 s. The test, `so_does_another_devices_photo…`, is of the budget alone.

**Left.** A file system whose blocks are longer than 4 KiB still has a window of the first kind. Under a quota a batch is still tried again, at 256 KiB/s on average, since only a write shows that the quota was raised.

**Cost.** A batch needs up to 4 KiB more room for each payload than before.

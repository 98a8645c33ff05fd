# Two bad pages in a pack cost a node its log

**Partly open.** Found by a model testing refills.

**Symptom.** One burst of 8 KiB in a short pack had the whole log quarantined and refilled, although parity should mend eight pages. Nothing was lost.

**Cause.** A stripe's head has the checksums that tell which blocks are bad, and is stored once. In a pack it follows the trailer, so one burst took both.

**Fix.** Without the head, a trailer that fails is worked out by trial: the last one to eight blocks, from as many of the last parity blocks, until its own checksum passes. That mends any burst of up to eight pages there.
A second copy of each head would change the format, and help no pack that exists.

**Then.** Two separate faults, one in a stripe's head and one in its data, still cost the log. Now the syndromes locate the bad blocks (`log/locating.rs`): all 2,048 words of a stripe share one error locator, so that finds any four, and seven if their errors are independent.
Trying windows of blocks would mend one burst only, and using what is left of the head fails once its page is gone.
Without its head, parity may be from when the stripe was shorter, and later records then look like errors in zeros. So nothing is written past the last byte that is not zero.

**Left.** The stripe that still grows, which is the newest mebibyte of the log. Opening keeps a torn stripe, so its parity may be of records that the log has lost and replaced, and only the head would tell.
Mending from that could bring back a record in place of a later one, which is worse than a refill.

**Cost.** None without damage.

**Test.** `a_burst_of_up_to_eight_pages…` in `crates/store`, and the case `two_bad_pages_in_a_pack…`. For the second fault `a_bad_page_is_mended_although_the_head…`, `seven_bad_blocks_of_a_segment…` and `parity_without_a_head_wipes_no_record…`. `a_bad_block_of_the_growing_stripe…` is expected to fail.

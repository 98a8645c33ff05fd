# Two bad pages in a pack cost a node its log

**Partly open.** Found by a model testing refills.

**Symptom.** One burst of 8 KiB in a short pack had the whole log quarantined and refilled, although parity should mend eight pages. Nothing was lost.

**Cause.** A stripe's head has the checksums that tell which blocks are bad, and is stored once. In a pack it follows the trailer, so one burst took both.

**Fix.** Without the head, a trailer that fails is worked out by trial: the last one to eight blocks, from as many of the last parity blocks, until its own checksum passes. That mends any burst of up to eight pages there.
A second copy of each head would change the format, and help no pack that exists.

**Left.** Two separate faults, one in a stripe's head and one elsewhere in its data, still cost the log.

**Cost.** None without damage.

**Test.** `a_burst_of_up_to_eight_pages…` in `crates/store`, and the case `two_bad_pages_in_a_pack…`. `a_bad_page_is_mended_although_the_head_of_its_stripe_is_bad_too` is expected to fail.

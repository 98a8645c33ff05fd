# A waiting `sync` leaves heads only half of the minute

**Found by** seed 13130081 of `--zones`, at 08d3687f. **Fixed** on upgraded nodes.

**Symptom.** A tablet in two spaces, on a link of about 40 kbit/s, still had other digests 60 s after its last write was saved. It was making progress, and did not call itself in step.

**Cause.** From the trace: its last writes were saved at 473 s, and it called `sync` in each space. While a `sync` waits, [heads run ahead of content only after 30 quiet seconds](content-leaves-too-little-of-the-minute-for-heads.md).
So they were sent from 502 to 512 s, behind content that was already on its way. The tablet then had to ask where its own writes lie under the new heads, once in each space. Those answers queued behind more content, and the minute ended at 533 s.
The 30 s are older than this release, but that 0.10.0 misses the minute too has not been shown.

**Fix.** The heads may take 30 s, so 30 quiet seconds left nothing for what is ahead of them on the link, or for a round trip. On a thin link the quiet time is now 15 s, just as content goes first for only half as long there.

**Cost.** On such a link, a lull of 15 to 30 s now gives a waiting `sync` new heads, and so more content to wait for.

**Test.** `thin_links::digests_agree_within_the_minute_on_such_a_link_although_a_sync_waits_for_much_content`. It took 59.7 s and now takes 49.1. The tablet has no writes of its own there, so the test demands that a round trip is left over. The seed plays another story by now, so it was not repeated.

# A waiting `sync` leaves heads only half of the minute

**Open. Found by** seed 13130081 of `--zones`, at 08d3687f. No scenario repeats it yet.

**Symptom.** A tablet in two spaces, on a link of about 40 kbit/s, still had other digests 60 s after its last write was saved. It was making progress, and did not call itself in step.

**Cause.** From the trace: its last writes were saved at 473 s, and it called `sync` in each space. While a `sync` waits, [heads run ahead of content only after 30 quiet seconds](content-leaves-too-little-of-the-minute-for-heads.md).
So they were sent from 502 to 512 s, behind content that was already on its way. The tablet then had to ask where its own writes lie under the new heads, once in each space. Those answers queued behind more content, and the minute ended at 533 s.
The 30 s are older than this release, but that 0.10.0 misses the minute too has not been shown.

**What a fix needs.** Either content pauses from the moment at which heads run ahead until the device's digest matches, or those answers overtake content. Neither was tried.

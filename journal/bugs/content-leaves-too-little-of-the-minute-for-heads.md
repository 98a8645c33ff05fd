# Content leaves too little of the minute for heads

**Found by** timing the simulator's seeds without their allowance for thin links: seed 9500441 took 59.7 s. **Fixed** on upgraded nodes.

**Symptom.** A tablet on 20 kbit/s with round trips of 4.8 s had missed heads that take 30 s, and much content. Its digest agreed 62.7 s after the partition had healed.

**Cause.** Content went first for 20 s. With the heads' 30 s that left 10 s for the dial, the subscription and the frames' way.

**Fix.** On a thin link heads run ahead after 10 s. While a `sync` waits, they still do so only once the space has been quiet for 30 s.

**Cost.** On such a link, content that takes between 10 and 20 s now comes behind the heads, which are sent for it as well.

**Test.** `thin_links::digests_agree_within_the_minute_beside_content…`, which failed before.

**What no fix changes.** A return takes about three round trips. If those add up to half a minute, the heads cannot have the other half.

# Writes stay with an owner whose disk has become slow

**Found by** a model testing saves beside a slow disk.

**Symptom.** Photos with captions took many seconds each, and so did small writes once the disk had slowed by degrees. The other two owners were sound.

**Cause.** The device knew when an upload's last byte had left only for a batch of one change. For any other it went by the link's last upload, which the next photo renewed.
And it learnt its usual wait from the very node that it was timing, so one that slowed by under twice at a time was never late.

**Fix.** It notes each of a batch's payloads as it ends. A usual wait of over 300 ms counts only for 30 s after a move to another owner has not helped.

**Wrong guess.** That the second rule doubled the offers to a cluster that is slow all over. One that slows at a stroke was sent each write twice before too, to the byte. One that slows by degrees gets under a third more.

**Test.** `uploads::so_does_a_batch_with_photos` and `small_writes_…` in `crates/replica`, and the cases `slow_saves/…`.

**Cost.** Where all owners take over about a second, a device sends its small writes to a second owner once in 30 s.

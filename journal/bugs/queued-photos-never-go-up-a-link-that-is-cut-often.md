# Queued photos never go up a link that is cut often

**Found by** a model testing devices on thin links.

**Symptom.** With 70 photos queued at 20 kbit/s and 1.5 s, and a cut every 10 s, none was saved in 150 s. With four, one was saved every 20 s.

**Cause.** A node forgets an upload's offer with its connection. The device offered 64 again, ahead of any payload, and those took all the time until the next cut.

**Fix.** Such offers take a sixteenth of the link, over all spaces, besides one for each upload that is saved. A smaller window for each space would not have helped with one photo in each of many spaces or types.

**What failed.** The first allowance was an eighth, and counted only the records. With their framing and marks the offers took over a quarter of a real link.

**Test.** `cuts::queued_photos_go_up_one_after_another` in `crates/replica`.

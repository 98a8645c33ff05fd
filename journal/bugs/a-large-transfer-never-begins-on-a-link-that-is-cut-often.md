# A large transfer never begins on a link that is cut often

**Found by** a model testing devices on thin links.

**Symptom.** For a payload of 100 MiB, a link of 20 kbit/s that is cut every 10 s was full for 90 s, and nothing was stored. That went for both directions.

**Cause.** The list of its chunks' hashes takes longer than the link stays up, and only a chunk could go on from the middle.

**Fix.** Any part goes on from the byte, and co-owners follow the list of an upload as they do its chunks.

**Test.** `cuts::the_hashes_of_a_video_go_on_from_the_byte` in `crates/replica`.

**Cost.** One more kind of part on the wire.

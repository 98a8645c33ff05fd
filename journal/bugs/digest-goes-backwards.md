# A far-behind owner reports a co-owner's digest, and then an older one

**Found by** a review, and shown by a model testing stress.

**Symptom.** An owner that took heads first reported their digest as if it were its own. When the givers died, it went back to that of its index.

**Cause.** The digest lived only as long as its transfer. A failed copy did the same, and so did the hand-over to an index that was still up to 64 MiB short.

**Fix.** The last such digest stays until a round begun after it has been answered and indexed (`node/src/copying/last_shown.rs`). The space says `"lack": "content"` for as long as its digest is ahead of its records.

A restart forgot it too. So it is now reported only once it is in two small files, which get their room at the start (`shown_files.rs`). The index could not keep it on a full disk, and in the ledger it could have
used up the room that a pledge needs.

**Cost.** While a digest is ahead, one more fsync for each beat in which it changes. On a full disk the files have room for about 200 spaces.

**Test.** `health::a_digest_that_is_ahead…` in `crates/node/tests/cluster`, and `far_behind::its_digest_does_not_go_back…` in the simulator's scenarios.

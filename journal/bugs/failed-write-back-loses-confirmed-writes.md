# A failed write-back made a device delete confirmed writes

**Found by** a model testing durability, on ext4 over a disk that failed its writes for 0.2 s.

**Symptom.** An offline tablet had confirmed 20 writes. The kernel failed to write their pages back, and later dropped those. On reconnecting, the tablet deleted all 20, although both fsynced copies of its commit log had them.

**Cause.** Format 6 moved the outbox's records into two files that are written together, and fsynced only at the next flush. We had reasoned about crashes, after which opening writes the records again from the commits.
But unsynced pages can also vanish under a running process, and one fault takes both copies. A read that found neither sound called the record lost. A type's content had the same window, and its objects turned pending.

**Fix.** A read that fails at an offset which no checkpoint covers goes back to the commits (`index/unflushed.rs`). It writes again all that they have for those files, also what still reads well, since that may be in the cache alone.

| other option | why not |
|---|---|
| fsync both files with each write | four fsyncs for a write, in place of two |
| keep unsynced bytes in memory until their fsync | after a restart the cache still shows bytes that the disk lacks, so opening would have to hold up to 36 MiB |
| mend only the record that was read | each of a backlog's records would read the whole commit log |

**Looked at, and sound.** A node's log and the commit log keep their tails in memory until an fsync succeeds. Runs, packs, copies and payloads are drafts that a failed fsync discards. The ledger writes a doubtful copy again.

**Cost.** None without a fault. After one, a read scans up to 36 MiB of commits. A type whose scan mends nothing is not scanned again before the next flush, lest other damage cause one for each object.

**Test.** `records_and_content_that_only_their_commits_still_have_are_not_lost` in `crates/store`, and the case `failed_write_back_loses…`.

# A node with one emptied or old file serves a wrong index

**Found by** models testing nodes and voting.

**Symptom.** A refilled node whose commit log was emptied started, was ready, and denied having its space. A follower that asked just then was told to go on from the log's end, and so skipped 20,000 saved changes,
which two later refills lost. With a `checkpoint` from before a copy, a node had a space's digest and none of its entries, members included, and a revoked tablet wrote through it.

**Cause.** Each file was trusted by its own checksums. For ordinary flushes that is enough, since any shorter commit log is an earlier state. But a copy is installed in three files: its runs count by the checkpoint, its types by a
commit, and its records by an extent. Nothing compared them.

**The same kind elsewhere.** Trying every file of a refilled node in turn showed more. A missing or cut extent, or a segment before one, went unnoticed until a read met it. A log shorter than the *index* knew reset the index, but was
no loss unless the ledger, a second behind, knew too. And a ledger from before a refill resolved peers' cursors into the new log, and called its records saved.

**Options.**

| option | why not |
|---|---|
| read all files at each start | hours for a large log |
| one manifest of all files' lengths, fsynced with each | a second fsync for every save, and the manifest can go back too |
| a record of each boot in the log | a full disk could not start, and an empty log would no longer be empty |
| **let the files vouch for each other, only ever for what is already durable** | chosen. No power cut can leave the voucher ahead |

**Fix.** The index notes each extent with the flushes that it needs, its own last change, and the ledger's boot and generation. Opening checks those, the last record of every file of the log, and that no run has a type number
that the commits have yet to give out (`store/src/node_log/accord.rs`, `node/src/imprint.rs`). A doubted index is built again, which reads the log and sets it apart if a part is gone. A doubted ledger keeps only its map, as a guess.

**Left.** The index is the witness for the ledger, so an old ledger beside an index that is lost *at the same start* shows only by what peers remember. A stream's start still comes from the index, which is now right.

**Cost.** One read of 64 KiB for each file of the log at a start, 16 bytes for each commit, and one small write after each synchronous save of the ledger. Damage to the last indexed record now sets the log apart at the start, not when it is first read.

**Test.** `single_files` in `crates/node/tests/cluster` tries each file gone, emptied, halved and as in five backups. The seeds' `FileGoneBack` does the same at random; they had only ever replaced whole folders, which agree with themselves.
The fault alone was not enough: over a thousand seeds missed the planted bug, because the scrub mends a small index before a device asks. So they now also count the index right after that start.

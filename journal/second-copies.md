# Where a device keeps its unsaved writes

The outbox is the one thing on a device that cannot be fetched again. It lived in a log and tables whose answer to damage was to pass over it and drop. Models testing it got a dozen
different failures from single flipped bits. They had three roots: a lost record loses its write; a lost *removal* brings an old record back; and nothing recorded how long the log was.

## Options

| option | for | against |
|---|---|---|
| Mend in place: read the outbox from under a hole, use a group's filter to tell sound keys, list the rest as in doubt | no cost without damage | The write that is hit is still lost. Every table needs its own rule for a lost removal, and so does each table added later. A lost commit of received data still sets objects back, and the only honest answer is to fail all reads |
| A store of its own for the outbox | its rules could differ from the index's | A change leaves the outbox in the commit that stores it, and a key is stored in its write's commit. Two stores need a protocol between them, with its own crashes. It is still one copy, and the index still goes back |
| A second copy of outbox records alone, in a journal | small | The same protocol, and removals, refusals, selections and batches would need it too |
| Parity, as a node's log has | 3% of room | It lags the log, so the newest writes have none, and a deleted or cut file is past it |
| Each record twice in the same file | one fsync | The two share a page, and a file |
| **The commit log, `meta` and the two small files twice, byte for byte** | The single commit stays. Nothing above the store knows of it, so it covers every table, present and future. An old folder gains it by being opened | Room, writes, and a second fsync |

The last was built. After one fault there is nothing to reason about. For two faults in the same place the cheap parts of mending in place were added as well, since a folder that was damaged
before its upgrade has only one copy: numbers are never used twice, a hole hides none of the device's own keys, reads fail after a lost commit, and the status tells of the loss.

## Details that took thought

**The spare is written after the log's fsync, not beside it.** So it never has a torn write, needs no truncation when a commit is taken back, and proves how far the log was durable.
A third, tiny file has the length too, for when both copies are cut.

**The second fsync.** The first draft left it out, since the system writes the spare back within half a minute. But a power cut is just when a cheap card harms its newest pages, and
that would have looked like a torn write again. Only commits with outbox records ask for it.

**`EIO`.** Reading unreadable pages as zeros, as nodes do, was the obvious fix, and is wrong for the outbox: a disk that fails all reads for a moment would pass for a total loss, and the next flush
would make that true. So one copy stands in for the other, and if both fail it is an error. Only `verify --repair` gives such pages up. What can be fetched again is read as zeros.

**Numbers.** A stored counter is one more record that can be lost. The length of the commit log never shrinks, so numbers go on from a multiple of it.

## Cost

| measured on one device, against 0.7.0 | before | after |
|---|---|---|
| fsyncs for 200 writes, one at a time | 200 | 413 |
| bytes written to receive 20,000 orders of 800 bytes | 42.5 MB | 65.2 MB |

Unsaved writes take twice the room, and so do the commits between two flushes. Opening reads both copies of the log.

## Not covered

A large payload has one copy: if it is hit, its write is listed as refused.

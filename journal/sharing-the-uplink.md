# Sharing the uplink

**Problem.** The outbox went up in the order of writing, so a sign-off waited for 18 MB of logs. A change was the least that a node would keep, so one of 15 KB never crossed
a 20 kbit/s link that is cut every 10 s. And nothing was compressed.

## Whose turn

| option | why not |
|---|---|
| the newest or the shortest batch first | a steady writer starves its own backlog, and the order within a type is lost |
| a priority for each type, set by the app | the default would still be wrong |
| **equal bytes for each type that has any waiting** | chosen |

Two things failed first. A batch that follows a log lends its turn to that log, but the log's later parts went back to the end of their own type's queue, so a batch now stays
with the type that began it. And one batch of 1,500 logs filled the whole window, so a batch counts there only once all its parts have left.

Downwards, a device without cursors fetched an order only after two pages of logs, in 3.9 s. The type that lacks least may now ask past a full window, one pull at a time.

A random seed then found an older fault of the same kind. A long write has lower numbers than the writes made meanwhile, so with a hung disk it held back durable ones.

## Pieces

Numbering all of a batch's parts by bytes would have moved all signature checks to the node's saving thread. So only a record that is longer than four frames goes in pieces.
Its one signature is checked there, which on any honest link is twice a second at most.

## Compression

It wraps whole frames, so offers, parts and pieces need no form of their own. zstd at level 1 takes JSON of 15 kB to under a sixth in the test.
A node budgets memory by the bytes that arrive, so a frame may unpack to 32 times its size at most, and the device pads one that would do better.

# Each erasure stays in a node's memory

**Found by** a model reading the journal. **Open.**

**Symptom.** After 200,000 erasures a restarted node took 75 MiB more, which is 393 bytes for each. That is one run of a debug build. [A cutoff](../retention.md#why-memory-grows) takes about as much, but a type has only four in each `keep`.

**Cause.** The index lists the deletions, and all of that list is in memory three times: by tree to tell what is dead, in order for the links, and by space for devices.

**What was weighed.** None of this was built.

| option | why not |
|---|---|
| forget a purge once its period has expired | a returning device asks for just those, to drop its refused write to an erased object. And types without retention gain nothing |
| forget it once the stub says "erased" | streams, backups and compaction omit records on other threads, with no index. They would pass on erased data from any file that has yet to be compacted |
| a table on disk, by tree | that bounds the memory. But asking whether a change is dead could then fail, in every reader of the log, and it takes a new version of the store |
| one compact list for all three | about a fifth of the memory, which would grow all the same |

**Test.** The case `node_keeps_each_erasure_in_memory` is expected to fail.

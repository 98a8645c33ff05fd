# Erasure

## The problem

A marker in an erased object has to be in no file within 2 minutes at 1 GB. Bytes of one object lie in logs, packs, parity, caches, codebooks, devices' content files, dictionaries, commits, spares and SQL pages.
An operator may erase thousands of objects a day in a space with 10,000 devices, so an erasure must also be cheap for those who only watch.

## Choices

| question | chosen | rejected |
|---|---|---|
| How does the feed learn of it? | as a change, which strips its tree from the history in memory. The type's cached runs are dropped, and running jobs are done again | resetting the space, as for its deletion: every purge would have all devices subscribe again |
| Which cached runs go? | all of the type that have content, in all its periods | only those with the tree: any run may carry the codebook, which has words of whatever it was learnt from |
| How does a node find the files? | it walks the erased history once, from memory. After a restart the scrub finds them | a stored list of files to rewrite: a further format, to shorten only the case of a restart within seconds |
| How does a device remove a history? | zeros in place | storing the type again: a tablet with 1 GB would write that for each erasure |
| And what no history leads to? | one flag for each type says that there may be strays. Only then is the type stored again, which clears the flag | an index of strays by tree: a write for each unpinning, and damage leaves strays that nobody can list |
| The dictionary? | it notes 4 bytes of the id of each tree that it was learnt from | the offsets that it was learnt from, as first stored: copying moves records, so they prove nothing later |
| An unsaved write to a skipped type? | on `Gone`, the device pins the tree to get the signed purge | believing the verdict: a node could then make devices drop any write |
| SQL? | rebuild the search indexes, `VACUUM INTO` a new file, and swap. A stamp beside the database has the last erasure | `secure_delete` on every write, which all apps would pay for, and which leaves the log and the search index to be dealt with anyway. Plain `VACUUM` needs a temporary folder |
| An erased name? | stays dead | a new object under it: the next import would bring the person back, and old devices' puts could not be told from new ones |

A logged purge makes later changes of its tree count as held before it is saved. Otherwise two owners that had each logged a purge of the other's last change would wait for parents that neither can give.

## What the simulator found

It searches every file for the signatures and payloads of erased objects. The first 500 seeds showed three mistakes:

- A refused creation was called saved when its tree appeared, although it appeared only as a purge.
- Records that a power cut had taken back lay beyond the end of a narrowed type, where nothing looked.
- Payloads and outbox files that had been removed earlier, without an fsync, came back after a power cut, since the wiping had found nothing to sync.

## Figures

Three nodes and a device on one machine, whose load was several times its cores; an optimised debug build; each once. A script searched every changed file, and each zstd frame in it, for a marker, and its time is included.

| gone after | a node | the device's store | its tables |
|---|---|---|---|
| 100,000 objects: 71 MB on a node, 128 MB of tables. One is erased | 3.5 s | 0.3 s | 1.3 s |
| 240,000 objects: 1,056 MB on a node, 598 MB on the device. One is erased | 7.5 s | 1.9 s | |
| 20 of those, which lie in all 16 files of the log | 52 s, and 19 core-seconds | 1.9 s | |
| the same, and one node is killed after 2 s | **163 s** on that node, 78 s on another | 4.7 s | |

So a restart misses the target: the scrub reads 16 MB a second, and takes turns with the packing. The command took 0.03 to 0.13 s. A command that saves one write took a median of 0.13 s before and 0.20 s meanwhile, and at worst 0.95 s.

Since then, the index marks a space until its files are rewritten, and a restart searches those files without waiting for the scrub. That has not been timed again.

## Wrong guesses

A dictionary first served from the offset at which its sample began. After a failed commit, later records lay before that, and could not be read. The store's test of full disks showed it.

A `sync` that has paused the feed would wait for content that is erased meanwhile, so it first took a further round for that. With that taken out, it ended at most 0.13 s later: a pause ends by itself when no content comes.

## Left

- A node keeps each purge in memory for good, also once a cutoff has overtaken it, and each new link goes through all of them. Millions have not been tried.
  Each was in three lists, and took 400 bytes. With one list for each space and an index of eight bytes, a node grows by 141 for each, of which the list accounts for about 70. The rest has not been traced.
- A purge expires with its period, so a node that has been refilled since, or has gained the space, cannot tell a returning device that its refused write is to an erased object.
  Purges could outlive cutoffs instead. That keeps 400 bytes for each for good, and packs, copies, the feed, `verify` and backups all take a dead type to be wholly dead. It was not built.
  Dropping every unsaved write to an expired object would lose work that the app can now rescue.
- A former owner that [keeps its copy](bugs/former-owner-keeps-a-copy-in-silence.md) hears of no erasure.
- `changes` keeps the ids of an erased long history.
- A device that fetches on demand nearly always has strays, so each erasure in that type has it copy what it holds of the type. That is little, by the nature of such types.

# How a backlog leaves a full disk

## The problem

A saved change leaves the outbox only once its heads are stored. Up to 0.8.0 its record lay in the table `meta`, and freed the disk only in a later merge. Both need room first.
0.8.0 held that room in a second reserve file and *lent* it: it cut the file, and guarded the free room for 16 s. Runs that no merge had room for were *thinned*, and holes were punched over flushed commits.
That took 31 rules, and left four known issues with eight failing tests. All had one of two roots: freeing took room, and lent room was anybody's.

## Where the records lie

| option | why not, or why |
|---|---|
| In `meta`, with thinning (0.8.0) | Each merge copies the backlog, a refusal copies it again, and a run frees nothing until it is half dead. |
| A table whose runs are never merged | On a small disk a backlog makes a thousand runs, and each lookup probes them all. |
| A log of their own, in place of the commit | Four fsyncs for a write, and a protocol between two logs. |
| Files that a flush writes | A write that is saved at once would cost nothing more. But the flush then needs twice the records' room, just when it is to free the commits. |
| **Files that the commit writes, as it does content; `meta` has references** | Chosen. A full disk fails the write, never the flush. The one commit and its two fsyncs stay, and old records need no migration. |

Only the last was built. No count of a file's records is stored: damage can bring a removed reference back, and removing it twice would delete a file that is in use.

## Who gets the reserve

| option | why not, or why |
|---|---|
| Refuse writes while less is free than the backlog needs | Neither a quota nor another program would respect that. |
| Drop saved changes before the index has them | Objects would go back, or all reads would have to fail until a sync. |
| Lend it, and guard it for a time (0.8.0) | Another program took it. The guard failed writes beside 2 GB of free room. |
| **Draw it inside the failing write** | Chosen. The store's disk is a wrapper that cuts the file by what a write lacks, and tries again. A floor for each purpose replaces the timers. |

## What each step gained

| step | of the eight tests, then passing |
|---|---|
| own files, segments of 1 MiB, and drawing | 7, one of them by luck of timing: see the last row |
| a long write counts towards the reserve | no more. Without it, the removals of 40,000 tiny records did not fit |
| saved records give up their second copies | the backlog with no reserve |
| a refusal shares its record | no more. Without it, refusing an outbox of under 1 MiB takes three times its size |
| deselected payloads of saved changes go | the photos behind 50,000 missed heads, which had failed again |

**The wrong guess** was that records leave in the order of writing, so that a small reserve would do. After a new subscription their heads come in order of id, and no file is empty until nearly all have left.
So the reserve still has 512 bytes for each change. A second copy is larger than a change's heads, and could replace that share; this was not tried.

Giving up second copies [had been tried and undone](bugs/saved-outbox-keeps-the-disk-full.md), since the same files held refused writes and keys, and a sound spare was deleted beside a damaged run. It now goes file by file, after each record has been read.

**Cost.** Until the next flush a write takes four times its size, where it took twice, or once on a full disk. 500 kB took 20 writes of 8 kB, against over 50.
A large payload can no longer use the half of the reserve that is for writes.

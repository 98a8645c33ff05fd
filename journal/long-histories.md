# Long histories and many heads

**Problem.** A history was a chain that could only be walked back from its end, behind a cache of ids that was cleared whole when full. Past
about 700,000 changes on a node, or 131,000 on a device, each repeat walked all of it. Each answer to a pull walked the rest again. And every log
record and every stored stub held all of its tree's heads, so 10,000 heads took 1.5 GB.

## Finding a change

| option | why not, or what it costs |
|---|---|
| a depth and skip pointers in each record | a parent is named by its id alone, and its depth is not signed, so there is nothing to search by. It also changes every record, and each append reads two more |
| sorted blocks of ids inside the content | merging them is a step that grows with the history, or a second LSM tree |
| index a history when a search first goes far | that search is the stall |
| **a table of ids, for histories of 128 changes or more** | one key for each change of a long history; nothing for the others; records stay as they are |

These were argued, and only the last was built. The key has 8 bytes of the id and the record confirms the rest, so no hash is weakened. The
threshold keeps objects with a hundred changes, which is most of an aged space, out of the table.

With the threshold out of reach, a wiped and a lagging owner of 6,000 changes made 25.6 million reads in the simulator. The test allows 72,000.
Run beside 0.5.0 on one core, the store's benchmark of a tablet's catch-up was within 2% in total. Scanning stubs went from 78 to 94 ns each.

## What somebody lacks

Everything stored after the latest change that they hold is lacking. The hard part is what lies before it. An offline edit forks far back, and a
walk has to go all the way there to prove that its parent is held. A *floor* for each change, below which all are its ancestors, never moves while
several writers keep a tree at more than one head. So milestones store the heads of that moment, and a walk ends at the first whose heads are all
held. If that is more than 1,024 changes back, the node answers with older heads to ask from, and some held changes come again.

The rest is named by ordinals rather than by the last id sent, so that a device can ask for several parts at once. At first a part was sized by
the bytes of the answers. The node cuts by bytes on its disk, so parts were cut again and again, and each cut emptied the window: 9.4 s on a link
that needed 4.1. The device now remembers what fitted.

## Many heads

A key for each head would have made every reader of stubs, on any thread, assemble them. Instead runs keep whole stubs, and only the commit log has
differences. In memory a large set is in shared parts of 64 ids. Without the differences, 3,000 heads made 145 MB of commits; the test allows 1.8 MB.

The digest hashes a tree's heads in sorted order, so one new head means hashing all again. That is done once for each commit, not for each change.
Copying a set's list of parts also grows with it: a join took 0.05 s with 1,000 heads, 0.24 s with 10,000 and 3.9 s with 60,000.

## Values

A merge patch cannot be undone, so a fork means replaying from where it could come in the order. Checkpoints at 32, 128, 512 and so on changes from the
end make that cost follow the fork's age. They are not stored, since reads do not write.

## Found only by running it

- A sync asked about every owed head in every turn, and each update looked for every head among the refused changes: a join of 60,000 heads took 32 s.
- Each write read its object's history to see whether it was deleted. No history was long, but 4,800 writes a second were too many. It is now a bit in the stub.

## Still one long step

Each of these reads a whole history at once, and follows damage or a restore: a node's repair from a peer, and a device's offering a tree again that
the cluster has partly lost. So does narrowing a type in which a long history is pinned.

# Backups, restores and deletion, tried from outside

The manual's steps for backups had been run by nobody but their author. So they were played on real processes (debug builds, 3 to 8 nodes, at most 90 MB a node).
After each story a new device checked for every write that had been called saved, and compared the bytes of all but the bulk writes.

## What held

| story | result |
|---|---|
| 349 backups under load, 135 of them killed, while nodes were killed, wiped, paused, added, removed and replaced | nothing was lost |
| rebuilds from 3 nodes to 6 in zones and from 6 to 3, with killed restores and nodes | nothing was lost, and tablets went on |
| revocations, lesser roles and deletions after the backup, also repeated, and in spaces that the backup lacks | all were in force before a device got in |
| ten kinds of damage to packs, catalogs and payloads | `verify` failed on each. A second source made up for the four that were restored |
| six folders of 0.8.0, three of them from killed nodes | restored whole, and left unchanged |
| deletions beside a stopped node, an old disk or a change of map | a marker left all files of the nodes within about 20 s |
| full disks of 64 and 96 MiB, with restarts | revoking and deleting worked, and the room was back in about 10 s |

## What did not

The first four were guessed from the code of pruning, and then played. Random faults found none of them, since each needs damage or a restore between two runs.

| story | what happened |
|---|---|
| a byte flips in a full run before the earlier runs are pruned | the sound runs were removed, since only the full run's members were read |
| a deletion is pruned from a pack with a damaged block of another space | the block went too. Until the next run, `verify` and `restore` succeeded without its objects |
| a run meets a pack that is one byte short, while the cluster is rebuilt and empty | it deleted the pack and took nothing again. `verify` and `restore` then succeeded |
| a deletion is undone with `--until`, and runs go on into the same backup | the old deletion pruned the live space, later writes included |
| two old nodes were only paused during a rebuild | they came back ready, and saved for a tablet with the old map, although they met a new node at a known address |
| a late folder has spaces that have moved and been deleted | it keeps their bytes until it is emptied. `cluster status` lists the node |

The first three share a cause: the backup gave up data, or its knowledge of damage, before it had a checked replacement.
The first four are fixed ([one](bugs/damaged-full-backup-replaces-sound-runs.md), [two and three](bugs/backup-forgets-its-damage.md), [four](bugs/undone-deletion-prunes-a-live-space.md)). The last two are open, and the manual states them.

## The simulator

Of the first 40 seeds that may restore folders across maps, 27 did, and 17 of those ended in a rebuild. That branch does not bring back the nodes of lost maps, so only 10 still play their return.

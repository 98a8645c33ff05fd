# A node on a full btrfs stops when another restarts

**Symptom.** One owner is dead and one has a full disk. The third is restarted cleanly, and the full one exits with "cannot use the node's ledger".

**Cause.** The ledger's two files get their room at the start and are overwritten, so that a full disk cannot stop a vote. btrfs writes each block to a new place, so overwriting needs room too.

**Fix.** A start marks both files no-copy-on-write. Only an empty file takes that mark, so an existing ledger is replaced by a marked copy, by rename. The ledger has its own checksum, so it does not miss btrfs's.
A ledger whose times show that the folder is a copy is left for the next start, since replacing it would take that sign away.

| option | why not |
|---|---|
| mark the whole folder | New files inherit the mark, so the log would lose btrfs's checksums and compression. |
| empty the file, mark it, write it again | On a full disk the room may not come back. |

**Wrong guess.** Five attempts with three running nodes did not show it. `strace` showed the ledger's writes failing all along, but a node only has to stop for one that a peer is about to rely on.
With three owners up, a clean stop makes none.

**Again.** A snapshot shares the file's blocks, so the first write after one needs room, and ZFS has no such mark. Nothing that rests on the write has left the node, so it need not stop: it now gives up its reserves and writes again every 200 ms.
Meanwhile it counts as full and as hung, so peers and devices go on without it. The tests are `health::a_node_whose_ledger_finds_no_room…` and the case `…full_btrfs_with_a_snapshot…`, in which 0.9.0 stops. A start on such a disk still fails until there is room.

**Test.** `file_systems/full_btrfs_ends_a_node_when_another_restarts` in checks/bugs. 0.8.0 stops.

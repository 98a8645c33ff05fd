# Restoring a cluster

Nothing marked a restore as a new history, maps were compared by number alone, and whether a space was closed was worked out afresh from today's owners. Five parts replace that.

## 1. A closure is a stored fact that only `cluster open` ends

- A node that knows of a loss keeps a **loss** (its number and a random id) in its ledger until it is ready again. It knows from `--recover`, from any sign at its start, from a peer that was told more was durable,
  or from the birth time of a file, which `tar`, `cp` and `rsync` do not bring back. An empty disk is a loss once a peer remembers the node, or beside a peer's loss unless it is [a first start](bugs/one-lost-disk-closes-a-young-cluster.md). So a new cluster is not closed.
- Nodes tell each other their loss first on every link, ahead of any `Pong`. A node that has a loss and hears of another makes a **closure**: the losses, and the maps of that moment. It is on disk before the node votes, and spreads to all nodes, new ones too.
- A space is closed if two of its owners under one of *those* maps are in the closure. Closures merge. One ends only when all its ids have been opened, so an `open` never covers a loss that came after its look.
- A space that the cluster lacks, and whose creation a device brings back, joins the closure by name. So it is listed before anybody gets in. `space revoke` also creates a missing space while that is closed.
- `cluster open` refuses until every node of the closure answers and has recovered. Status lists the closed spaces that cannot be checked yet apart, and says if the list may be incomplete.

| other option | why not |
|---|---|
| trust the third owner once its log is read | it may have been down at the revocation |
| close only with `--recover` | two empty disks beside a stale third forget a revocation just the same |
| open space by space | the set of opened spaces grows without bound, and cannot name a space that no node has |
| a device's cursor as evidence of a restore | a revoked device could close any space |
| the ledger file's own birth time | a review saw that `cp` over the old folder keeps it |
| inode numbers as the folder's mark | not stable on exFAT or overlayfs. A birth time is stable or absent |

Limit: three *block or file-system snapshots* rolled back without the flag are, bit for bit, a restart. Cost: two owners that lose data together, or two folders that are copied at once, need `cluster open`.

## 2. Former owners hand over closed spaces

This is how 0.8.0 did it. [Restoring from outside](backups.md#what-went-with-the-handover) has replaced it.

A restored node still adopts a later map, since one restored node in a live cluster must. But it drops nothing while it has a loss or a closure stands. For each closed space that it holds and no longer owns, it sends
its records and payloads to a present owner, which logs what is new. It is not ready, and `open` refuses, until the owner has said that they are saved. This runs only under a closure, so ordinary operation does not change.

| other option | why not |
|---|---|
| a restored node adopts no later map | one restored node could not rejoin, and mixed backups would give two clusters that the operator has to merge by hand |
| replay the missed changes of map | the maps in between are lost, and the backups may be of three or more |
| hand over only what the former owner knew to be saved | a snapshot's last second may have the only copy of a saved change, and what is logged is finished anyway |
| only name the spaces | the data is there, so it should come back |
| have `cluster open` carry the records | the members would arrive after the operator has checked them |

A restored node that the newest map leaves out may have a key that has leaked, so it hands over only [on the operator's word](bugs/removed-nodes-backup-is-not-used.md).

## 3. `cluster open` begins a new era of maps

Before it admits a device, `open` has the nodes change to a map with the same nodes and a far higher version: era × 1,000,000 + count. The era is the greater of the operator's clock in seconds and one more than any era that the nodes or the cluster file know.
It is an ordinary change of map that moves nothing. Every lost map is then older, for nodes, devices, relays and copied files alike, with no new field in any stored map. A node of a lost map leaves, and keeps its data.
Nodes link only if their maps have the same hash. A node of a lost map that returns *before* `open` still takes the cluster to its map; part 2 then hands everything over, and no device has been told anything.

| other option | why not |
|---|---|
| a counter from the backup | the same backup can be restored twice |
| a random id with no order | a device could not tell the restored cluster from the lost one's survivors, and would go back and forth |
| a chain of all earlier hashes | it shows that two maps are rivals, not which one wins |

Limit: if the same backup is restored twice, the cluster file is restored too, and the operator's clock has gone back past the first `open`, devices keep the first era's map.

## 4. A cluster file is a guess

An empty node takes any confirmed layout that has it in it, even one older than its file. Commands ignore the maps of unconfirmed nodes. A map command proposes the folder's file again if that follows the map in force and does what is asked.

## 5. Members

- A new edit says which of 0.6.0's edits it has seen, so a lost revocation of 0.6.0 outranks it.
- A former admin's lost edit comes back only under a later edit by a present admin, whose hash vouches for it. Otherwise the device believes the refusal, and goes back to the cluster's members. Taking it from any writer would let a revoked admin with a second device grant anything.
- A restored map can hold a node that was replaced since. Its backup may be needed, and nodes cannot tell it from a thief with its key, so `open` refuses until such a node is replaced again.

## What went wrong on the way

- Two losses were first taken to close spaces whenever they overlapped. The seeds that damage logs closed a space after *one* loss beside a node that was being added, and a script on real processes closed nothing but still needed `open` after one zone was restored. New nodes and nodes of one zone are now left out.
- A peer's memory of an unknown boot is no proof for a node that was once wiped: a restored peer remembers boots from before that. It still makes the node recover, but closes nothing.
- A restored node that regains a space in a change under way drops its old copy, as any node does. It now keeps the records' place in the log, and the payloads, to hand them over.

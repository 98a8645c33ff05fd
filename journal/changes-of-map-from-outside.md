# Changes of map, checked from outside

**Problem.** [Local changes of map](local-changes-of-map.md) replaced the cluster's safety argument. The drills played each command without a fault in the middle, and only its author had read the node's code.

**Method.** `checks/reshaping --storm` runs 9 to 15 real nodes at first, and ten spaces. Each round adds, removes or replaces up to four nodes, moves a space, changes an address or rebalances.
Meanwhile a tablet is revoked, and one fault strikes, mostly as a node logs the seal:

- some nodes, a zone or all are killed, or some are paused;
- one is wiped or put back on an old folder, noticed or not, alone or in a power cut;
- one is dead or frozen through five changes;
- the command is killed and repeated, or races an abort or another command.

Nodes restart with the cluster files that they first had. No tablet keeps content, so none can make up for a loss.

| promise | judged by | count | breaches |
|---|---|---|---|
| saved means safe | a new tablet gets just the saved objects, with their bytes | 45,329 saves | 0 |
| `sync` is a barrier, and nothing goes backwards | a second tablet's list after each | 24,797 syncs | 0 |
| revocation holds, and refused stays refused | the write fails and is in no audit, and the tablet is shown nothing later | 1,830 writes | 0 |
| digests agree | three owners and three tablets, at the end | 130 audits of a space | 0 |
| an old cluster file works | 50 of those audits were by a tablet that had missed every map | | 0 |

Those are eight whole runs, with 183 rounds and 303 commands. One began with a map without groups, and two came after the last fix. Each of six made-up breaches was caught.
Two more runs ended at faults of the commands, and two at faults of the rig, with no breach until then.

**Found,** by that and by cases from reading the code. None lost a saved change.

- [An abort races its command](bugs/abort-races-its-command.md), in three ways.
- [A draft hides a space's owners](bugs/draft-hides-the-owners.md) from commands, backups and tablets.
- [A new address is never chosen](bugs/new-address-is-never-chosen.md) after a power cut.

**Wrong guesses.** I expected faults where code had meant all nodes and now gets the peers. These all held:

| case | outcome |
|---|---|
| fourteen of fifteen disks are lost under the first map, and a revoked tablet comes first | closed, and it saves nothing |
| all disks are lost after a withdrawal | closed |
| a closed space moves twice, each time to three other nodes | it stays closed |
| a node sleeps while all its peers are replaced, or eight of nine are replaced at once | healthy, and an old tablet syncs |
| a pledged owner is given up, and the change is withdrawn | it rejoins |
| nodes are added beside a dead zone, with two power cuts and a wipe | all is saved |
| the old process runs on after `set-address`, and an empty one starts at the new address | the old one exits |

**Not played:** cut links, lost fsyncs and full disks, which the simulator has, and `cluster repair` under faults. Of the status, only `healthy` and the map's version were checked.

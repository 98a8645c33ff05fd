# A device's folder as the source of a restore

**The problem.** After a restore, saved work that only readers hold is refused if its author may no longer write it. [No node can tell it from a forgery](bugs/saved-sign-off-gives-way-after-a-restore.md) without a signature for readers.
The work was on a refused list, and nothing could bring it back with its ids.

**Chosen.** `cluster restore` reads a stopped device's folder: its held content, what it has queued or listed as lost, its writes that have a verdict or a proof, and the on-demand writes that it keeps for a backup.
The operator names the authors whose forbidden changes are taken. The main path pays nothing.

| option | why not |
|---|---|
| a stamp on each saved change | 8 bytes for each, 2.5% of a return, and a key that can never be retired |
| restore the folder like a node's | the node then asks only whether the author was ever allowed, so a stolen tablet's folder could write in its revoked owner's name |
| judge the rights in the command | a second copy of the node's rules. And the command cannot tell cheaply what the cluster has, so it would list every old change of every former member |
| **offer it as a device would, and declare a restore only for what is cleared** | chosen |

**Wrong guess.** We first meant to take turns: ordinary offers, then trusted ones, until nothing moves. Two authors who edit one object in turn would need a pass for each edit. A node checks rights before parents,
so one pass sorts all changes into saved, forbidden and permitted, and one more takes the rest in order.

**A proof does not count for a revoked author,** as on the nodes: old nodes that run apart could have signed it for a thief. Such work is listed, and the operator can name its author.

**Cost.** The folder is read once if all is permitted, and up to five times if not. All of it is sent, since only the nodes know what they lack. The spaces are closed until `cluster open`. A device keeps no batches, so each change goes alone.

**Tests.** `device_folders` in the simulator, and the seeds that rebuild the cluster, which check that no unsaved write is taken. `backups::a_readers_folder_gives…` in `crates/cli`.

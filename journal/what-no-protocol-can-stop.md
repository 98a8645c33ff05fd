# Saving apart from the cluster: what no protocol can stop

Three open bugs have one shape. Old nodes go on saving after a rebuild, nodes of a lost map after a restore, and a process from a snapshot of memory beside its original.

## The proof

The cluster has to save while any one owner is dead, and with no machine but its nodes. Take owners A, B and C, and a tablet.

**Old nodes.** In one run, C dies and the operator does nothing. A and B must confirm the tablet's write. In a second, A, B and the tablet are cut off from all else at the same instant, and the operator rebuilds and opens the cluster.
The three get the same messages, clock readings and bytes from their disks in both runs. So they confirm the write in the second, and the new cluster lacks it.
The only way out is that the rebuild does not end. But the operator's side has the same inputs as in a third run, in which A and B have burnt, and there it must end.

**A resumed snapshot.** In one run C is dead, and A saves a change with B. In another, B is dead, and A serves with C. A copy of A's memory lets both happen at once, across a partition, and each pair has exactly the inputs of its own run.
A co-owner can tell the two apart only by something that A said to it after the snapshot. A partition that begins at the snapshot leaves nothing of the kind.

**Disks that are rolled back together.** All three restart on the bytes of an earlier time. That is also a power cut at that time, after which they must serve. Only a witness that has seen more can tell, and until one calls they have none.

To refute one of these, show a message, a byte on a disk or a clock reading that the named machines get in one run and not in the other. Or show a rule by which they wait in both, and that still saves beside one dead owner and serves after a power cut.

The operator's folder is such a witness for disks, and `cluster repair` [uses it](bugs/rolled-back-disks-undo-the-journal.md). It sees only a rollback to before its last run, and nodes that waited for it would not start after a power cut.

**A fix is left to try.** The proof covers only the time until a witness calls. An author holds a node's signature on what was saved, which no member can forge, so a node that lacks such a change could close the space.
It was not built. The proof would have to be tied to the restore epoch, and told from that of a change which has since been erased or has expired, or it would close a sound cluster.

## What would change the premises

| option | why not |
|---|---|
| a lease from outside, which a rebuild waits out | all saving would stop with that one service, and a rebuild would wait as long as the lease lasts |
| a new start whenever the clock jumps | a machine that was only paused jumps too, and then waits for a dead third owner. A hypervisor need not move the clock |
| the hypervisor's generation id | Linux gives it to programs only as an event of the kernel, and only under some hypervisors. It could not be tested here |
| let a device close the space on its own word that it has seen more | any member could then stop the space |

## What is left of the harm

What old nodes confirm is like any write after the last backup. It stays in their folders, which `cluster restore` reads, and its device brings it to the new cluster.
That now includes [on-demand photos](bugs/restore-lacks-on-demand-photos.md), and writes [beyond the grant or under a name](bugs/saved-sign-off-gives-way-after-a-restore.md) that the new cluster has since decided otherwise, because the proofs of superseded nodes count.
It does not include the writes of a device that the new cluster has revoked. There the revocation has to win, and only the old folders have them.

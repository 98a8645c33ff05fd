# Backups that come after the opening

**Problem.** Each way for a backup to arrive had a rule of its own, and each gap between them lost data or let a device in. A removed node's closed every space. That of a node in the map was used only for the spaces
that it still owned. And a node that had handed over once never did again.

**The rule.** A node with a loss is *late* if it hears of an opening that its disk has not seen. A late node offers all that it no longer owns. An owner closes a space before it logs anything new from a parcel.
Neither side needs to know why the other asks, or whether the node is in the map.

| other option | why not |
|---|---|
| close every space for a late backup | it stops spaces that the backup does not have, and restoring one node from an old backup would stop the cluster |
| close all that the backup has | the same for its own spaces, and a damaged log does not say which it has |
| every restored node offers everything | in a cluster that has lost nothing, a change that was never saved would close its space |
| close again what the opening had closed | every node would keep, and send on each link, the maps of all past closures |
| the cluster decides that a backup is late | a node in the map drops what it has left before the answer comes |

## Why some spaces have to wait

Take two histories with the same backups and the same late one, which has a space that the others lack, and a device among its members. In one, that device was revoked after the late backup was made. In the other it was not.
All disks that had the revocation are lost, so every node sees the same in both. Admitting the device breaks the promise on revocation in the first. Leaving the space out breaks the promise that all comes back.
Nor could the operator have checked it at the opening, when nobody had the space. So no design can serve it before an operator's word.

That proves less than the product does. A space also closes if a parcel adds only ordinary changes, since a parcel can end inside a batch. Parcels of whole batches would avoid that, but an owner would have to keep up to 64 MiB for each
between offers, and a damaged log has parts of batches anyway. That was not built.

**Cost.** A late node reads its log before it is ready, and once more if it has closed anything. A change that was never saved, in a backup from before an opening, can close a space that has moved. Each change of a closure takes one more write of the ledger.

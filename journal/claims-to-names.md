# Claims to names

**Problem.** Two owners could each log a first put of one name, so [a saved sign-off changed](bugs/second-signoff-is-merged-into-a-saved-one.md): in 5 of 100 races on three healthy nodes.
[The manual](../docs/internals/claims.md) has the design that was chosen. The others were not built.

| option | verdict |
|---|---|
| let only one first change count | the history does not show which was saved first |
| one owner decides each name, or all three must agree | a dead owner stops names that nobody contests |
| consensus on the put itself | nobody waits for a dead owner. But the accepted value is a whole batch, with users' text and payloads, outside the log and so outside erasure |
| claims and withdrawals as records in the log | a further save before each put, and a record that is no signed change, which the index, packs, copies and backups would all have to know |
| **claims beside the log, carried by the quorum check** | chosen. It adds no round trip and no fsync, since each start reads the co-owners anyway |

## What the first sketches got wrong

- **A restart does not close a claim.** A node ships before its own fsync, so the put can survive on the third owner alone. The same goes for an owner that is replaced. Both are flaws in the model.
- **Memory is not enough in two-owner mode**, where both partners may restart without the third. There each turn with a new claim writes the ledger, and the node's other outputs wait for that.
- **Parking contested batches on the node** needed a queue, limits and a time-out, whose `Unavailable` would have left the refusal in doubt. The verdict `Contested` uses the device's pause for a missing parent instead.
- **Claims by create-only devices alone** would let a stranded put be merged into an object that the office has saved since. So all writers of such a type claim.

## Records that outlive their claims

An earlier disk, or a node that has slept through two moves, can bring back a put whose claim was given up.

| option | verdict |
|---|---|
| never give up a claim, or keep a departed owner's | the name is blocked for ever if the tablet is lost too, and so is a space under a claim to its deletion |
| quarantine any old disk that has such an unsaved record | it makes a loss of disks that need none, just when folders are put back after a disaster |
| read the co-owners before shipping | a node that ships nothing gets no acknowledgements, so a long read never ends |
| **the stream names those records, and the follower objects** | chosen. It adds no round trip, and a log is given up only on evidence |

## Left

- A follower that runs 0.9.0 takes a lapsed put. So does one that has lost its data at the same time as the shipper.
- In two-owner mode a claim outlasts its maker's crash until the third owner is back or replaced. The put may have been shipped to that one alone, and a disk cannot prove otherwise, since any start may be on an old copy.

## Claims that a crash leaves behind

Most of that window was the upload, which can take minutes. Beside an absent owner a claim is now closed while payloads are coming, and made again at the next offer. That costs one pause, and the loser of a race has uploaded in vain.
What is left is the round trip between a claim and its put, and the 15 s for which a claim waits out a rival. These ways to close that were worked through, and not built:

| option | why not |
|---|---|
| ship such a put to the third only once the partner has it | streams are in log order. If the partner's disk is full, the put is never acknowledged, the third can never read to the end, and two-owner mode never ends. Today the third's return mends just that |
| forget the claim, and treat the third's copy as a lapsed record | a starting node indexes on any acknowledgement, and names no doubts about what it has indexed. So a wait would become a saved object that changes |
| tell the partner before any link to the third opens | a dead partner then keeps the third from reading this node in all their other groups |

`claims::beside_a_dead_owner_a_crash…` in the node is expected to fail.

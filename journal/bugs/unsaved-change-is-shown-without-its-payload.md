# A change that was never saved is shown without its payload

**In** 0.10.0, whose guarantees admitted it, as all had since [payloads were tied to verdicts](../payloads-and-saving.md).

**Symptom.** An object is pending on every device that selects it, for good. Each `sync` there fails and names it, and the cluster is unhealthy, until the author returns or an admin erases the object.
No confirmed write is lost, since the author had no verdict. But if the change edits an older object, erasing that takes its saved history too.

**Cause.** An owner logs a change once two owners hold its payload, but the second holder did not know of the record. If it then lost its disk, freed the file or left the map, nothing made up for that copy. The record still travelled without its payload, and whatever is logged is finished.

| way | the record waits on | what takes the two copies |
|---|---|---|
| 1 | the third owner, which got it from a node in two-owner mode and was then cut off | both of the pair lose their disks in turn, and each recovers from the other, which lacks the record |
| 2 | the owner that logged it, and was cut off at that moment | the second holder loses its disk, or frees the file as an orphan, and the other two go on in two-owner mode. The first returns, ships the record, and loses its disk before a peer has fetched the payload |
| 3 | the same | as in 2, but the second holder leaves the map |
| 4 | a new owner that the change of map has gone on without | the owner that logged it leaves the map, and the second holder loses its disk |
| 5 | an old copy of a disk | all three owners have gone on without the record, and that disk is then lost again |
| 6 | an owner that sleeps while the space moves away and back | the others have ended the deposit, and the sleeper loses its disk after shipping the record |

Each also takes an author that never returns.

**Fix.** The second holder keeps the payload as a [deposit](../deposits.md), which is passed on and waited for as a record's payload is. In way 5 the record lapses, and in way 6 the deposit lasts.

**Test.** `payloads::deposits` in the simulator has all ways but the fourth, and the model `deposits` in `crates/rules` plays the faults of all. The seeds no longer excuse a shown change with fewer than two copies of its payload.

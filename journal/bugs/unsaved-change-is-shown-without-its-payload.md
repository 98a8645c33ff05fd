# A change that was never saved is shown without its payload

**Open.** It is reproduced, and there is no proof that it cannot be fixed. The guarantees have admitted it since [payloads were tied to verdicts](../payloads-and-saving.md).

**Symptom.** An object is pending on every device that selects it, for good. Each `sync` there fails and names it, and the cluster is unhealthy, until the author returns or an admin erases the object.
No confirmed write is lost, since the author had no verdict. But if the change edits an older object, erasing that takes its saved history too.

**Cause.** An owner logs a change once two owners hold its payload, but the second holder does not know of the record. If it then loses its disk or leaves the map, nothing makes up for that copy. The record still travels without its payload, and whatever is logged is finished.

| way | the record waits on | what takes the two copies |
|---|---|---|
| 1 | the third owner, which got it from a node in two-owner mode and was then cut off | both of the pair lose their disks in turn, and each recovers from the other, which lacks the record |
| 2 | the owner that logged it, and was cut off at that moment | the second holder loses its disk, or frees the file as an orphan, and the other two go on in two-owner mode. The first returns, ships the record, and loses its disk before a peer has fetched the payload |
| 3 | the same | as in 2, but the second holder leaves the map |

Each also takes a cut between logging and shipping, and an author that never returns. Way 1 is the test. The other two are from reading the code, and from the scenarios beside it, which stop at one copy.

**What can be proved.**

- *A change must sometimes be shown with one copy of its payload.* Let A log it, with the second copy on B, and let B fall silent. B may have logged and shown it, so A and C must show it too, or a device would go back. They cannot wait for C to fetch it, since C may have no room.
  That is safe: if B has lost its disk, it reads the record from A or C before it counts again, and fetches the payload.
- *Once the record is in a log and the bytes are nowhere, a log that is finished in order has only two choices.* It shows the change, or it holds back all later changes of the space for good.

**What cannot.** Neither shows that this state has to be reached. In all three ways the two other owners have recovered and lack the record, so they could know that it was never saved.

| option | what it ends | what stands against it |
|---|---|---|
| A node in two-owner mode ships to the third only what its partner has acknowledged | way 1 | A `Pong` no longer follows all that was logged, which the start rule and its model rest on |
| A follower fetches the payload before it logs a record whose second copy the shipper cannot vouch for | ways 2 and 3 | The returning owner's whole stream waits for up to 8 GiB, and for good if neither peer has room |
| A recovering node also copies its partner's payloads that have no record | way 1 | They could not be freed while the third owner is away, so a full disk would have no way out |
| Owners drop a record that was provably never saved | all | Logs and cursors are offsets with no gaps, and a logged change is never refused. The record's batch and descendants would have to go with it, on every path that reads a log |

The first two together would end it, and so would the last. Each changes the core of replication, and needs the model in `crates/rules` first. None was built.

**Test.** `payloads::verdicts::a_photo_that_was_never_saved…` in the simulator, which is expected to fail. `payloads::lost::a_sync_is_told…` checks the warning.

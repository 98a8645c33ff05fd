# Writing the ledger in a job, and holding the outputs

**Problem.** The saving thread fsynced the ledger itself, from 19 places. It is also the thread that has to notice a hung disk, so a disk that hung
there froze the node: no status, no closed links, and a serving thread that waited for the lock. The simulator could not show that, since only jobs
take time in it. And "durable before anybody hears of it" rested on each caller calling `save_ledger` before `send`.

## What waits for the write

| option | verdict |
|---|---|
| only the frames that state the fact | Not built. Most dependencies are indirect. When a pledge ends, the third owner's acknowledgements count, so a `Saved` depends on it, and so does each commit of the index. After a seal every `Ack` does. A list of such cases is the kind of rule that the next change breaks. |
| everything after it, while turns go on, with a fence for each write | Not built. The held queue grows with every beat of a hung disk. A second stage could be entered before the first one's imprint is stored, which a crash turns into a false loss. |
| queue the inputs too | Exactly the old behaviour, but the queue has no bound, and the operator needs a way round it. |
| **hold all outputs, take inputs, take no turn** | As etcd's `Ready`: one gate. `Ready::release` is the only way to the outputs, and gives nothing while a write is owed or out. Inputs keep their own limits. |

It costs what it cost before: two fsyncs in which the node saves nothing, for a pledge, a vote, a stage or a loss. Several requests in one turn now share one write.

## The disk is an output too

A node may rely only on what a crash cannot take back, and that includes its own files. A space that comes back must be closed in the ledger before its creation is in
the log. A dropped space must be in the ledger before it leaves the index. The log and the index's commits are kept in memory, and a job takes its bytes when it is made, so
holding the jobs orders all of that. Going through the writes that are not in jobs found six, and a review the last:

| write | now |
|---|---|
| removing a dropped space's payloads | a job. Its sweep begins at once, so it spares whatever is stored or relied on later |
| setting a damaged log apart | a job that holds the outputs itself, begun only on a durable ledger |
| giving up third copies and orphans | waits until nothing is held. The ledger must first forget that a payload was lost |
| installing a copy | a job that holds the outputs itself. The copy becomes the end of the log, so peers' frames, which alone log anything outside a turn, wait in a queue within their windows |
| building the index again | waits until nothing is held |
| the ledger's imprint in the index | committed in memory, and followed by a job |
| dropping the store, which writes its last commits | a node that ends while it is held abandons them |

## What the checks found

The simulator counts the disk's fsyncs around every call on a node. It also parses the ledger as the worst power cut would leave it, and compares that with each
frame that states a stage, a boot, a vote, a pledge or a closure. That second check shares nothing with the gate.

- **A hidden fsync, in 7 of 2,000 seeds.** The imprint was written "without an fsync". On a full disk the store takes that write back, with a truncation and an fsync.
- **A false alarm, in 1 of 2,000.** A node on an older disk got its own vote back from a peer and passed it on. Now only a vote's first appearance is checked.
- **A wait that had always been there.** A scenario stalls the disk of a wiped node and expects devices to be sent on within 0.4 s. With the ledger's write really stalled they waited 1.1 s, until
  they gave up by themselves. A node now closes new devices' connections once it has been held for 750 ms.
- **Saves pause when a pledge ends.** In the node's own tests the longest save rose from 10 to 12 ms while a far-behind peer came back, since the write now takes a step of virtual time.
  My first guess was the tick that I had put between the release and the next turn. Removing it changed nothing. That test is about the slow peer, so it now runs the write in no time, as before.
- **A seventh write, found by reading.** Dropping the store writes the commits that it has in memory. So a node that stopped because its ledger could not take a new stage had the stage's
  dropped spaces out of its index all the same. Its next start no longer saw them: their payloads stayed for good, and none would have been noted for a handover. A node that ends while it is held
  now abandons those commits. The check on frames could not see this, and a crash never drops the store. Test: `maps::a_node_that_fails_to_write_a_stage…` in `crates/node`.

## Building the index again

That was the last work to make fsyncs on the saving thread, and it held the saver's lock for the whole replay. Even the closing of connections waited for its end, and `/healthz` failed after 5 s.

| option | verdict |
|---|---|
| restart in the same process, as for a damaged log | The least code. But a start needs both co-owners or a note, so damage beside a dead node would stop the space. |
| hand the whole log to one job | Every input that reads the store would need a guard, and a disk that hangs would still go unnoticed. |
| **steps that take the place of turns** | A step reads or indexes 4,096 records, or waits for a job. The node has no connections meanwhile, so nothing else reads the store. A start drives the same steps in a loop. |

A clean stop can now come in the middle. Its checkpoint would have taken all of the log for saved, since no unsaved change had been read back yet. So such a stop makes none.
`crates/node/tests/cluster/rebuilds.rs` has that story, and the simulator no longer allows any fsync in a call on an open node.

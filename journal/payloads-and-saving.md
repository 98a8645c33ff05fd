# When a large payload counts as saved, and when a node may go on without one

Five losses had one root. A record was acknowledged, and its payload was tracked beside it by counts and time-outs. The record stood for the bytes.

## The rule

1. A node says `Saved` of a batch with large payloads only while it holds them, and a co-owner has said the same on a link that still stands. A repeat is treated like a first offer.
2. A device takes nothing else for proof: not the feed, not a recall. Until the verdict it keeps the change unsaved, and keeps the bytes.
3. A start, a pledge and a change of map wait for every payload of the log. Two things excuse one: no holder has it, or the node has no room and both co-owners have it.
4. Nodes ask devices for what no node has.

## Options for "saved"

| option | why not, or why |
|---|---|
| Acknowledge a record only with its payload | One huge payload would hold up every later small write on that stream. A full owner could never acknowledge again |
| Hide a record until two owners hold its payload | The frontier is one offset for a space, so a payload that nobody has would stop the space for good |
| Make a change of map read every old owner | One dead owner would then block its own replacement |
| **Tie the verdict to two present holders, and let the record show** | Chosen. It needs no new stored state, and covers every way in which a record can outlive its payload's copies, known or not |

The price: another device can see a change whose payload only its author can still supply. It has the object as pending until then.

## Why the guarantees kept that exception

[Deposits](deposits.md) have since ended it. This is how it stood until then.

The order of old still holds. A batch is logged only once the owner that took it has each payload, and a co-owner has said the same on a link that stands (`intake/uploads.rs`).
But that is a fact about the moment of logging. A logged record is finished unconditionally: it is shipped without its payload, and shown once two owners have it. In between, copies can go:

| what happens after the logging | copies on owners when the change is shown | scenario in `payloads` |
|---|---|---|
| The second holder loses its disk, and the third owner takes the record | one | `a_second_copy_does_not_count…` |
| The second holder leaves the map while the taker is cut off | one | `a_change_that_outlives_its_second_copy…` |
| Both holders lose their disks in turn, while the third has the record alone and is cut off | none | `a_payload_that_both_pledged_owners_lose_in_turn…` |

In the first two, the owners fetch the payload from the taker, and it takes the loss of that disk too to leave none. In the third, neither holder knows of the record when it recovers, so it has no payload to wait for.
The third owner cannot take the record back, since a start takes in every record of a log, and cannot tell which were saved. So the record is either shown without its payload, or hidden with all behind it
until an author returns who may never do so. It is shown.

That is a choice, not a proof that nothing else can work: acknowledging a record only with its payload would end the first two cases, at the cost in the table above. What it gives up is no confirmed write, as the author has had no verdict in any of these cases.
The simulator excuses only changes that had been offered, and had no verdict, when a disk was lost or while the map changed. Their authors must still have the bytes, unless their own disks were harmed.

## Options for giving up

| option | why not, or why |
|---|---|
| A count of denials for each holder, reset by progress | A denial also stood for a failed read and for 20 s of silence. Any count is a time-out in disguise |
| Never give up | A restore can lack a payload for good, and the cluster would never start |
| **Ask the question outright** | Chosen. `WhetherHeld` is answered from the holder's folder: yes, no, or "cannot tell" |

The first design took two rounds of "no" from every holder as proof, since a restart between them ends the link. The model agreed, and even found the second round needless.
Then it was given a file that goes while its node runs. One round failed at once. Two rounds failed too, in 22 steps: a holder says no, fetches the payload, loses it again, and says no.
So a holder now tells of every payload that arrives, ahead of any later answer. For that order, the answer is made on the saving thread, and not in the job that reads payloads.

The first model kept a record on each node, and did not finish in three minutes. The first world already shows who comes to have a saved record, so the second assumes just that. It has 1.7 million states.

A dead holder would make that finding unreachable. [Witnesses](bugs/lost-payload-blocks-replacing-a-dead-node.md) stand in for it.

## Room

"No room" alone is no excuse: a wiped owner without room would be ready while its co-owner has the only copy. With both co-owners' "yes" there are two copies without this node.
Those answers need no standing link. If this node has lost data, nobody else may until it is ready. If it has not, it was never one of the two copies, and whoever loses one must fetch it again.
A finding ends with the stage of the map, since it names the owners.

The excuse also serves for a note. It was planned not to. But a starter that reads the note's holder still waits for each payload until it has it or all holders have answered, so the note can do no harm,
and without it an owner that lacks nothing could not restart beside a dead one and a full one.

A wiped owner fetches in the order of its log, so third copies can take the room that second ones need. It then [gives some up](bugs/wiped-owner-spends-its-room-on-third-copies.md).

## Finding what is missing at a start

The ledger had an offset before which every payload was held, and a start believed it.

| option | why not, or why |
|---|---|
| Read the whole log at each start | Minutes for a large node, at every restart |
| Keep a count, or a sum of the names, in the ledger | Files that came after the last write of the ledger hide as many lost ones. With a sum, every crash during an upload costs the whole log |
| **A roll of payload records in the index's metadata** | Chosen. It is exact, and is made again from the log whenever the index is |

## Options for bringing a payload back

Asking devices with a plain request would have undone the rule that a device gives a payload only to the owner that it has offered it to, which keeps a photo from going up twice on a thin link.
Moving the object back into the outbox would have put it there on every device that holds it. So a node names the lost payloads a page at a time, and fetches each from a device that says that it has it.

## What it costs

- A repeated offer with large payloads waits for two holders, where it was answered at once. If the owner with the second copy dies between its word and the verdict, the device offers again.
- A batch with large payloads is sent again after a lost verdict, where it could be recalled. Its payloads are not.
- Each start opens every payload's file, in jobs, before the node is ready. The first start after an upgrade reads the whole log once. Damage to one payload has all files looked for again.
- About 120 bytes of index for each large payload, 50 bytes of memory for each that is missing, and one small message to each co-owner for each that arrives.
- A start waits for a holder that has a payload and does not send it, for as long as that lasts. One that [cannot open the file](bugs/start-waits-for-an-unreadable-payload.md) does not have it.

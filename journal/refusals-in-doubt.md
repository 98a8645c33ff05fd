# Only the device can know that a refusal is final

**Problem.** 0.8.0 tried to make every refusal final, by [intents](intents.md): owners named each batch to each other before logging it, and a refusal waited for an absent owner that had named the batch.
Three ways remained in which a refused write was saved later, and one in which a refusal waited for a dead node that had never heard of the write. Each had a scenario that was expected to fail.
One of them [has a proof](bugs/refused-write-is-saved-by-an-absent-owner.md#why-the-nodes-cannot-know) that no rule among the nodes can end it. Intents had also caused five bugs of their own.

## Options

| option | what stands against it |
|---|---|
| mend intents case by case | the proof. And each way of moving a log (salvage, a change of map, soon backups) needs its own way of handing names on |
| refuse only when all three owners have been read | a dead owner holds up every refusal, and an old folder still breaks it |
| call every refusal "probably" | an app can then never have work entered again without risking a double |
| store each offer before it is made, so that a restart keeps the count | an fsync before every offer, and it is unsound: a folder that is restored from a copy has not seen its original's offers |
| **count offers in memory, and call the rest in doubt** | chosen. A write that has outlived a restart is always in doubt |

The last has two outcomes where 0.8.0 had one, and both are true. The intents that it replaces are in 0.8.0, up to the commit "Let the device decide whether a refusal is final, and delete intents".

## The rule

`OpenOffers` in `crates/rules` counts the offers of a change that no node has turned down. Its model has nodes that log or refuse anything at any time, so it covers every order of grants and lost disks without modelling them.
Six flaws each give a counterexample: one refusal speaks for all, `Unavailable` counts, a lost connection counts, a restart or a retry counts from nothing, and a batch in parts counts as one offer.

`Crowded` and `NoRoom` are given only to offers that were not logged, too. They do not count, since an overloaded cluster that also revokes is rare, and each verdict that counts is one more thing that a node must never get wrong.

The first design put every retried write in doubt. But a final refusal has no open offer, so the same process can go on counting from nothing. Otherwise "retry" would have turned a certain answer into a doubtful one.

## What was nearly missed

- **The same change, written twice.** Signatures are deterministic, so the same edit with the same parents in the same millisecond has the same id. A second write would count from nothing while the first one's offer is open. A change that is or was listed is therefore in doubt.
- **A list that is not durable.** A power cut puts the change back in the outbox, and a new grant then saves it. So the list shows a refusal as final only once its commit is durable.
- **Verdicts of one message.** A refusal takes the batches that follow it along. If verdicts were counted as they are acted on, those followers would all be in doubt, although their own verdicts are in the same message.
- **A photo that turns up.** Being shown does not prove two copies of its bytes, so it goes back to the outbox. The trial did that through the code for retries, which refuses again what is not whole or follows a discarded change. The next answer of the node would then have sent it round again, without end. Now each change gets one such offer.
- **Asking once.** The device asked a node about a listed change once after each opening. A change in doubt can be saved after that, and be covered by another edit before a device that skips its type hears of it. It is now asked about whenever its tree's heads move.
- **Twins.** A known root showed that its first change was saved. That no longer holds for a keyed one, whose twin may have begun the tree.

## One list, not two

A second list and a second error would have been cleaner. But a tablet that is revoked while it is switched off has only writes in doubt, and a program for 0.8.0 would then have shown none of them.
So they stay on the refused list with a mark, and their reason says it in words too. 0.8.0 already took changes off that list when they turned up.

## What it gained

Nodes lose 535 lines, a message, two fields of each `Ping` and two of each `Pong`, 8 bytes for each batch to each co-owner, and a round between owners for each refusal.
The four scenarios that were expected to fail pass in their new form. No refusal waits for any node: on real processes, a photo whose owner died with it in hand was listed 0.3 s after the revocation, and by 0.8.0 not within 20 s.

Six planted bugs guard the rule. The scenario for `Unavailable` missed its bug: a cut-off owner gives no verdict on what it has logged, so that offer stays open anyway. A test of the uploader alone catches it.

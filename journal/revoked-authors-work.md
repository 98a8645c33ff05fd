# Taking back the saved work of revoked authors, and of nobody else

**The problem.** After a restore, 0 of 5 saved orders came back if their author had been revoked since the backup. In the other direction, any writer could pass on a revoked writer's new change at any time.
Both come from one gap: a node cannot tell a change that it has lost from one that is signed today.

## What counts as evidence

| option | why not, or why |
|---|---|
| an 8-byte keyed stamp on every change that a device gets | It would help readers too. But it replaces nothing while tablets of 0.10.0 exist, its key could never be retired, and every return would pay 2.5% more bytes |
| any proof of a known node | The old nodes of a rebuilt cluster may run apart, and sign for a thief whom only the new cluster has revoked |
| a mark on the repeat, that "the old cluster" had saved the revocation | After a second restore there are two old clusters, and the first may still be running apart |
| the keys of the space's owners in the repeat | 96 bytes, but it misses the proofs from before a move of the space |
| **the range of the cluster's node numbers** | Chosen. It is a few bytes at any size, and a rebuild never uses a number again |

The mark names one edit, and ends when that is replaced. Tied to the device alone, it would have outlived a reinstatement: nodes that had revoked a tablet and taken it back could vouch for it after a later theft.

**Wrong guess.** That tie also ended the mark when an operator repeated a revocation by hand in the closed space, which `cluster status` advises. So `open` now repeats any lost revocation whose mark the members lack.

## How the device offers

| option | why not, or why |
|---|---|
| move the held content to the outbox, as a member does with what is lost | It has retries and uploads for free. But a denied device can fetch nothing, so its objects would be pending for good, and each would be listed as unsaved or refused |
| ask the node what it lacks | That tells a revoked device which objects have been edited since |
| **offer all proven work beside the outbox** | Chosen. The app sees no difference, and the only record is the epoch's number. It takes one round trip for each 64 KiB or photo |

Batches are not kept together, since held content does not know them. That is so for all work that devices bring back.

## Passing on

It is now limited to clusters whose restore epoch is above 0. [That rule was once taken out](bugs/dishonest-writer.md), since it refuses saved work after an unannounced rollback. Devices now offer such work again in the next epoch, so it only waits.
A write whose refusal was final is left to the app, or a final refusal would be wrong.

## What is left

- Work that only readers hold, or whose author has no proof: its verdict was lost, its disk was nearly full, or its node has been replaced.
- A revocation that is in no journal, or that 0.10.0 has recorded. One by a space's own admin is there after the next `cluster repair`.
- A leaked key of an old node can prove anything of a former writer's.

# Refusing a write that an absent owner may have logged

This was the design of 0.8.0. [The device now decides](refusals-in-doubt.md) whether a refusal is final, and intents are gone.

**Problem.** A refusal rests on a barrier of two owners. The third may have logged the write just before the revocation, and [saves it when it returns](bugs/refused-write-is-saved-by-an-absent-owner.md).
The two cannot tell that from a third that died just before logging. So a right answer has to wait for it, or its record has to be undone.

## Options

| option | what stands against it |
|---|---|
| refuse only once all three owners have been read | one dead owner would hold up every refusal, and each `sync` behind one |
| wait only if the device has had no verdict on an earlier offer | a device cannot know that after a restart. It would also wait for a [paused owner that has not read the offer](bugs/refused-and-discarded-write-is-saved.md), where the refusal is right |
| save the refusal, and have it void the record | an owner has a single frontier for a space, and children may be logged on the record |
| name the senders in each `Ping`, and wait for an absent owner that has named this one | all later refusals of a device would wait, if it was writing at the moment when a node died |
| name the batches, and *save* one that was named before the revocation | nothing would wait. But owners forget names at different times, so one could refuse what another later saves |
| **name the batches, and wait only with those** | chosen |

## Why it is enough

An owner logs only after a `Pong` to a `Ping` that named the batch, so two owners knew of that intent. The question is asked once the reason for the refusal is saved.
An owner that names the batch after that learns the reason in its round. For one that named it before, the asker or the owner that answers is one of the two.

The first round of the offer cannot serve for the question. The revocation may then be in the asker's log alone, and the answerer may still give a third owner a `Pong` without it.

## Forgetting

| way | why not |
|---|---|
| each `Pong` says up to which round all is decided | one long upload would keep all later names |
| each `Pong` lists all that is undecided | thousands of names in each of a thousand `Pong`s a second, under overload |
| **with the heartbeat, the shipper sends all that is undecided, and its `Pong`s say when it last did** | chosen: older names go once such a `Pong` is durable, whichever boot or node they came from |

A node that restarts reads both co-owners, and so needs no names. It does not when it is pledged, and a new owner reads only two old ones. So the names of absent nodes are sent on each new link, and again after each change of the pledges' words, which is before any note is written.
They go into the ledger with the pledges. Names of changes that have arrived another way are dropped, so mostly a handful are left.

The first form had a gap, which a search of the simulator's seeds for refusals of logged writes found in one of the first 2,000. A pledged owner shipped a write to the third alone, lost its disk, and started by its partner's note.
Its new log ended the intent, and the absent third had the write. So when a peer has started again, its intents count for every other node too, until that one has been read.

So beside a dead node, its names grow only when a live one restarts, by the batches that were then under way. In the simulator, 20 restarts under 400 writes a second left 23 names.

Past 524,288 names of one node, or if a full disk has no room for them in the ledger, that node counts as having named everything until it has been read. That only makes refusals wait.

## The verdict

`Unavailable` would send the device from owner to owner, and each would name the batch to the next for a heartbeat. So `Undecided` is new: the device rests the batch, and [after three tries](bugs/undecided-writes-are-sent-again-and-again.md) offers only one such batch at a time.
At first it also stayed with that owner. A model testing the fix cut two owners apart, and the one that missed the other could never decide, though the third could. So after the rest, the batch goes to the next owner (`refusals::a_device_leaves_an_owner_that_cannot_decide…`).

The verdict names the owner. Without that, the status said only that the cluster was not saving, or nothing at all on a revoked device ([the bug](bugs/wait-for-an-absent-owner-does-not-name-it.md)).

## What is left

The same model found that handing intents down makes a refusal wait for a dead node that never heard of the write, if its owner has restarted during the upload (`an_upload_is_refused_beside_a_dead_node…`, which is expected to fail).
Handing down only after a known loss would be wrong: a power cut can take a record that was shipped, and the partner cannot tell a dead third from one that only it cannot reach. A clean stop could say that it has logged none of them, which is not built.

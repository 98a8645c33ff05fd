# Showing unsaved work to colleagues

**The problem.** With no uplink, a colleague could not see a checklist that had just been filled in. An app that copied its values made the wrong person the author of a sign-off.

| option | why not, or why |
|---|---|
| Sync between tablets, so that they build on each other's changes | One refusal would take the whole crew's later work with it, and the outbox would have to hold foreign writes |
| Let whoever gets out first carry the others' writes to the cluster | A carrier could undo a revocation, or split a batch, and no refusal would be final any more. It needs changes to intake |
| **Show them apart, with no signatures that a node would take** | Chosen. Saving, refusals and digests stay as they are |

## Choices inside it

- **One statement for each batch,** and not one for each call of `share`. A second call then costs the box only what is new, and a batch leaves the pouch as soon as it is saved. It costs a signature for each batch.
- **Files, and not tables in the store.** Two table letters had been set aside. But the store keeps old copies of its records, so an erasure would have needed its whole wiping. A file is removed, as a large payload is, and damage to it harms nothing else.
- **The box's mailbox is its replica's pouch.** So checks, limits and erasure are written once, and both ends run the same exchange. A mailbox of opaque bytes would have been smaller, and out of erasure's reach.
- **No announcement without a statement.** A tablet that opened the exchange on each subscription would have sent bytes at every site for a feature that few use. The box speaks first if it has anything.
- **One proposal for each object and author.** A list of patches was the first idea, but each app would have merged them again.

## What took thought

A later change names its type without proof. A writer of orders could have called a sign-off an order, passed the check of rights, and been shown as editing it. So a change is shown only beside a stub or a first change of that type.

A device that skips a type sees only heads. It can miss the moment at which a shared change is one. Two facts narrow that: a batch is saved whole, and a saved change has saved parents. What is left shows as proposed for up to seven days, which claims nothing false.

## What a tester found

A model that had not written it broke the first version on real processes in five minutes.

- Patches were applied in the order of their arrival. A batch that came late made a checklist read "passed" where its author had "FAILED". They now go in replay order.
- They were laid over the held value, so a proposal always beat a concurrent edit, and lost to it six times in eight once saved. Showing the future merge would have been right only until the next edit. The value is now the author's own, which is also what a countersignature approves.
- A photo that was edited after sharing was never seen as a head, and filled the pouch. A first change now goes once its skipped object exists.
- The sweep asked only whether the author could still write the type at all, so an edit outlived a grant that had become create-only. Arrival and sweep now share one check.
- A file that a power cut had left short kept its statement out for good. Its length is checked at opening.

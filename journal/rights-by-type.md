# Rights by type

**Problem.** Any writer could rewrite or delete anybody's sign-off.

## The grant

It is one critical extension of the membership tree, with the same "replaces what it has seen" as other grants. Grants that have not seen each other leave what both allow.
A writer's grant followed by a separate limit was turned down: the device could write everything in between, and for ever if a restore lost the second.

## What "create" means

| rule | verdict |
|---|---|
| only a first change | too narrow: a file is a label and its bytes, in two changes |
| later changes by the same author with the same time | a pure function of the history, but a tablet can sign any time, and so edit its sign-off a week later |
| **a tree that the node does not know, and what follows that in the same batch** | chosen |

Batches are not part of a history, so only intake can check that. Validity, which devices check, goes by the types alone.

A tree can have several first changes, and each is merged into the value. So a first change of a known tree counts as an edit. That covers a second put under a name, and an author who signs its own root again.
The round before intake brings every saved change into the node's log, so no saved object passes for new.

Two owners could each log a first put of one name before either was saved. [Claims](claims-to-names.md) rule that out.

## What else had to follow

- A tablet brings lost objects back to a restored cluster change by change, so the second change of a sign-off was an edit. It now binds them into one batch, if neither it nor their author may edit the type.
- The journal notes a grant that takes types away, and a restore repeats what both it and the backup's grant allow.
- A restored tablet that repeats a keyed creation while it is offline has that refused, since the original is saved.

# Named objects

**Problem.** Work orders come from another system, under its own numbers. Keys are private to one device, so two importers made two objects of each row,
and an importer that wrote whole rows again undid the crews' edits.

## The root

A named root has a constant that is no curve point as its author, and 16 bytes of the name's hash as its nonce. So skip records, roots on the wire and all existing ids stay as they are.
Any writer can make a first change. It has the name as a [mark](repeated-writes.md), from which every reader works out the root, so records needed no new flag either.

A flag in the root, with the name beside it, was the first idea. It would have touched every place that stores a root, and made each stub longer by the name.

## Which write wins

| case | rule | why not otherwise |
|---|---|---|
| a row is put again | only its difference from the earlier puts is written | the difference from the value would undo each edit |
| a second importer starts the object offline | all first changes are replayed first, and count as seen by every other change | by id, it can undo edits. If it were only replayed first, an edit would be in conflict with it |
| two importers take the same step, and a crew edits in between | the two puts are twins: their operation id is a hash of the rows before and after, and of the number of earlier puts | without that number, a row that goes back to an earlier state and then on again would be a repeat |

The earlier puts are merged from the history, away from the replica's lock. A batch whose new object has come meanwhile is prepared again.

At first a put failed with `not_held` while its object was pending. The first test on real processes ran into that, with an import during a catch-up. Such a put now starts the object again,
as it would offline, and `import` catches up first if it can connect.

Any put of a deleted object failed at first. A model testing on real processes found that one deletion then stopped every later import of the file. Now a batch passes over such a row.

Starting a pending object again and the rule that all first changes count as seen hid losses, and [were replaced](puts-and-conflicts.md).

## Cost

One run of `import --records` with 50,000 rows, in a test build on a loaded machine: 4.8 s without names, 5.2 s with them, 3.1 s for the same rows again, and 7.0 s with one field changed in each.

## Left

- A put reads its object's whole history, which took 160 ms for one with 20,000 edits.
- A deleted name stays deleted.
- Nothing shows an object's name yet, although its first changes have it.
- [Retention](retention.md) and names refuse each other on one type, since a period is part of the root.

**Tests.** `names` in `crates/sim` and in `crates/cli`; `patch_between` has a property test in `crates/model`.

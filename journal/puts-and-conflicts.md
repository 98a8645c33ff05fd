# Which puts show as conflicts

**Problem.** Tests on real processes found five ways in which a saved write to a [named object](named-objects.md) vanished with no conflict. Each came from a rule that keeps a second importer from doing harm.
Replay and operation ids cannot change, or releases would disagree on values, and a repeat across an upgrade would be a second write.

## What should hold

1. A saved write is in the value or in a conflict, or was overwritten or settled by one who had seen it or an equal write.
2. A row that is put again, the same step on another importer, and a keyed repeat undo no edit. Importers of the same rows in the same order make no conflict, even if one lags.
3. A write reads back at once, and a put makes each unedited field equal to its row.
4. The value depends only on the set of changes.

## The rules

- A first put's plain value is seen only through that put, or [a put of the same value](bugs/late-first-put-loses-unseen.md).
- A value that a replacement [wipes out unseen](bugs/twin-hides-a-wiped-field.md) is a side there.
- Puts of one name on one device [take turns](bugs/two-puts-at-once-mix-their-rows.md).
- A keyed batch whose [operation is held](bugs/keyed-edit-is-void-once-its-key-has-expired.md) is not taken for new.

They come from a model in Python, which matched 0.9.0 on 1,617 real objects. With them, the first three properties held in all 4.3 million histories of up to five or six changes.
`names::promises` in `crates/sim` checks that model's properties on real replicas: 1,440 random histories of puts and edits, with values three deep. Keyed repeats are left to `repeats`.

| tried in the model | why not |
|---|---|
| first puts as plain concurrent writes | a late importer of the first row is in conflict with every edit |
| no twins for puts | a lagging importer undid an edit in 12 of 40 runs |
| hashing the overwritten edits into the operation | the same, in 7 of 40 |
| twin puts that wait for each other | it changed 83 of 2,000 stored values |

## What cannot be had

An offline laptop puts *closed* and then *open*. Later the office puts *closed*. That is a twin of the laptop's first step, so the order ends open, with no conflict.
If the office has the newest row, that is a loss. If it is one file behind, it is just what the second property asks for. The calls, their times and all messages are the same in both stories. Four tries to get round that failed:

| try | result |
|---|---|
| List the twin only if it is later than the put that overwrote its original | The case shows a conflict in 40 of 40 runs of the model. But so does an importer that merely lags, and it stays after that one has synced and put the newest row. The second property broke in 96 of 2,000 random runs, against none |
| Let that next put settle it, by writing a twin that changes nothing | By reasoning, this undoes no edit, which an ordinary write did in 22 of 40. But the false conflict stands until then, and for ever if that importer has stopped |
| Record that the office was in step, or go by the order of saving | An importer can be in step with the cluster and behind its source. It also does nothing if the office is offline too |
| Make no twin of a put that is made in step | The other importer's same step then undoes edits |

So only the row can say how new it is, and one of the first two properties has to give. At first we kept the second. But a false conflict can be seen and settled, and a lost row cannot. So the first try is [now built](bugs/late-put-loses-unseen.md), and the second property holds only for importers that keep pace or catch up.
The second try is not: a conflict would end although nobody had written its field, and a row that is put again would write something.

### A field that has changed back

All hold the row *Monday*. The office puts *Tuesday*. An offline laptop then puts *Monday*, alone or beside a change of another field. Its state and call are those of any repeated import, or of two devices which change one field each.
We first took that for a proof that nothing can be done. A model that reviewed it showed that this is the same choice as above, so it [shows a conflict now](bugs/changed-back-field-loses-unseen.md), and the value is as before.

## One key, two objects under retention

An object's id has its period, so a restored folder's offline repeat in another period has other ids. [The nodes now refuse it](bugs/one-key-makes-two-objects.md). None of these was built:

- **Dropping the repeat once its original comes back.** The app has the repeat's id by then. If it has written that into an order, the order would point at nothing, where today it points at a copy.
  And since any start may be on a copy, keyed writes would wait for the whole index after each.
- **Asking a node first.** The original has the same nonce, so its id can be worked out for each live period, and one look-up would do. That ends the wait, but not the first objection.
- **Refusing keys without a time.** Every app with such keys would stop working on the day that an admin sets a rule. It would not help once `keep` has changed.
- **Periods that do not depend on `keep`.** No one length suits both seconds and years, and ids would change across the upgrade.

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

## Readers compare whole rows

Up to 0.10.0 only the writer showed what a put had left unwritten, and only if it came back. But a put's whole row follows from its ancestors and its patch.
So since 0.11.0 a reader compares the row of each put in a fork with what all puts come to. The row is a side wherever a put has won the field, and no write of that field follows the row's put.
The reader carries the row from one waist to the next. It replays a put's own ancestry only if that put has missed a write which nothing has repeated since, and no later put continues it.

That was still quadratic. One late put of a field that nobody writes again is missed by every put of two racing importers, and each was replayed: a read took 960 ms after 1,000 steps, and 4.4 s with eight importers and 400 steps.
Now the next put stands for a put in each field where both have seen the same writes, which takes 43 and 138 ms. A cache of rows by top-level field was not built, since one nested field that changes at each step would defeat it.

On three recorded loads of 0.10.0, the new rule lists every side of the 1,215 conflicts that had been shown. It finds more in 119 of 5,110 reads.

| choice | why |
|---|---|
| No clock decides for a put that has written | An importer that put a step early and went offline, and one that put it late with a slow clock, leave the same changes. One of them has to be wrong, and a false conflict can be seen. So the second property now holds only for importers that end at the same row, or sync between their steps |
| A tolerance for clocks, not built | It would show the conflict for puts that are close in time, which is just where redundant importers race, and still hide it for a clock that is far off |
| Correcting a put's time by the nodes' clocks, not built | It needs a stored offset, and misses a clock that is reset offline and every writer of 0.10.0 |
| A later put that has seen both sides settles nothing unless it writes the field | 0.10.0 keeps such a conflict open, and none of those may be hidden |
| First puts are still merged | The first version compared them too. But two sources that start one object with different columns were in conflict on all of those, which a test forbids |
| Rows go by the put's own order of replay | In the whole history a twin can wait for an original that its device had not seen |

The first version also missed a field that one row lacked, once an edit had merged something into the object above it. The random histories found that with wrong clocks.

### A put that writes nothing

It leaves nothing to read. Take two histories: in one a device repeats its row after an offline laptop has changed it, and in the other it does not repeat it. Unless the repeat writes something, all other replicas have the same changes in both.
So either each repeat writes, or its device has to act later. And a put that follows the repeated row is the same change whether it was made before or after the repeat, so only clocks can tell.

| option | why not |
|---|---|
| An empty put for each repeat | An hourly import of 50,000 unchanged rows would send every device 1.2 million changes a day, and each put reads its object's history |
| The same, only offline | An import that is repeated offline would fill the outbox, and hold objects of a dropped type. It would miss an older put that arrives after a repeat in step, which 0.10.0 shows |
| One empty put for the first repeat only | A later repeat is unprotected against a put that has seen the first |

So such a put keeps its note. Once an older put arrives, the device writes one *empty put* on the note's heads, and readers do the rest. It uses the range of operation ids that late sides had, so stored ones are read by the same rule.
Working out the lost values, the second twin, and the job that staged its payload are gone.

A review at a beat could take an old beat for current, just after a reconnection, and write an empty put although a newer row was saved. While a `sync` waits, only a beat after its barrier counts now.

## One key, two objects under retention

An object's id has its period, so a restored folder's offline repeat in another period has other ids. [The nodes now refuse it](bugs/one-key-makes-two-objects.md). None of these was built:

- **Dropping the repeat once its original comes back.** The app has the repeat's id by then. If it has written that into an order, the order would point at nothing, where today it points at a copy.
  And since any start may be on a copy, keyed writes would wait for the whole index after each.
- **Asking a node first.** The original has the same nonce, so its id can be worked out for each live period, and one look-up would do. That ends the wait, but not the first objection.
- **Refusing keys without a time.** Every app with such keys would stop working on the day that an admin sets a rule. It would not help once `keep` has changed.
- **Periods that do not depend on `keep`.** No one length suits both seconds and years, and ids would change across the upgrade.

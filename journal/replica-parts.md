# The replica's parts

## The problem

The files of `replica` were small, but nearly each was a slice of one object. `Space` had 34 public fields, and 242 methods in 44 files. Any
method could touch any field, so each fix had added a field, a timer and a file. The outbox and the device's disk had caused 106 of the 357 bugs that 0.8.0 recorded.
A new store, retention's periods and on-demand types all have to be built on this code.

The knot was that the parts called each other in the middle of a step. Storing a change told the outbox, which could take a batch off the
refused list. Retiring a change from the outbox stored it, which drained the stream's stash, which cancelled the stream's requests.

## Options

| option | what stands against it |
|---|---|
| Move the `impl Space` blocks into folders | Nothing would own anything |
| Give each part a struct of `&mut` references to the fields that it uses | The same object, seen through holes. Reads would need a second set of such structs |
| Pass observers down, as traits | The outbox is an observer of the trees, and also calls them. That needs two `&mut` of one part |
| **Parts call down, and queue their news for those above** (chosen) | News is heard later than before, which may change behaviour |

Only the last was built. The others failed on paper.

There are three queues. The trees' `Gain`s go to the outbox at the end of each call, since `Local::change_trees` is the only way in. Their `Demand`s go to the
stream before it next looks at its hints. The stream's `Notice`s go to the syncs and the offers, through `Space::pass_news`.

The stash moved from the stream down to the trees. It outlasts sessions and is filled by the outbox too, and with it there no call has to go up. It fetches
payloads from the last subscription that began, for as long as that channel is open, so the stream does not have to tell it of an end.

## Counts

| | 0.8.0 | after |
|---|---|---|
| fields of `Space` | 34, all public | 7, all private |
| its methods; their files | 242; 44 | 45; 1 |
| fields of a session | 25 in one struct, of which most meant nothing before the stream began | 4, 7, 4 and 9 in `Line`, `Subscription`, `Opening` and `Following` |
| files that commit or roll back the store | 12 | 1, and the rebuild of a stopped device |
| imports between modules that run upward | 48 of 130 | 0 |
| assertions on its own state | 1 | 19 |

The move added about 2,600 lines, mostly accessors, imports and signatures that name what a function takes.

## That nothing changed

The simulator's fingerprint covers every frame. It was the same for 400 seeds before and after the move (`cfdc432ab7c8e18f`), and again for 300 seeds when the
links, the scrub and the old formats got their own places. We had expected the later news to shift a few seeds, and it shifted none.

These things do differ, where no seed or no sound node goes:

- A frame for a session that has not subscribed yet is dropped. It used to be queued.
- A refused change is pardoned after its tree's stub is stored, and no longer before. Both are in one commit.
- The cursors are read before the trees when a space is loaded.

## What was not done as designed

**Memory changes after the commit only for an app's calls.** A slice of syncing reads what it has just written: a frame's second change needs the first, and the outbox retires
what the slice has covered. Changing memory afterwards would take a second copy of the overlays and the stash for each slice. So syncing still reads its memory again after a failed commit. It
now does that in one place, and no event leaves before the commit.

**Two pauses stay apart from `Backoff`,** which ten places in five crates now share. `Outage` grows with the length of an outage and is jittered, so it is another rule. The store has no clock, and counts calls.

**`Core` is still passed whole.** The links no longer see it, and have no access to the store. The disk's reserve for a backlog still has methods on it.

## Seams for what comes next

| work | where |
|---|---|
| a new store | `core/txn.rs` has all commits, and `Trees::move_heads` all writes to the index. A catch-up's slabs are one more `Move`, beside `Move::Run` |
| on-demand types | `trees/selection.rs` answers `selects`, `keeps_any` and `wants` for all other code. Writes ask in `check_writable` |
| retention's periods | dropping a type is one more `Move`, whose `Gain`s and `Demand::Unknown` tell the outbox and the stream |
| a quicker `fetch` | `syncs/barriers.rs` decides when an object has passed |

# On-demand types

**Problem.** Writes to unselected types are refused, so a tablet could take a photo only by downloading everybody's.

## What keeps a new photo

| option | verdict |
|---|---|
| Allow the write, and call the object skipped | The app cannot show or caption its own photo. Worse, the creation can leave the outbox before an edit on top of it, which then has no parent here |
| Store a pin with the write, and remove it later | A list of work that can be lost or left over. A retry, a restore and a long write would each have to store pins too |
| Ask the outbox wherever the code asks whether a tree is kept | The trees lie below the outbox. Counts, pulls and the freeing of content would each need a third case |
| **A pin in memory, while the tree has writes in the outbox** (chosen) | Nothing is stored but the list of types. All that pins had works as it was |

Only the last was built. The commit that takes a tree's last write out of the outbox also drops its content, so a crash has nothing to part.
If all of a tree's changes leave at once, which is usual, they are never stored as content, and only the payload's file has to go.

## Traps

- A put by name starts its object again when that is not held. That would have been a write to a skipped object, so it is refused if the index has the tree. The first version checked only changes that were signed ahead, and a scenario caught that.
- Fetched changes also wait in the outbox. They must not count as writes, or an object would stay writable after its pin has gone.
- `fetch` pinned only what was skipped. A photo that was still on its way would have vanished just after being fetched.
- A disk that photos have filled needs room for the missed heads before any photo can leave the outbox. As for skipped types, saved payloads then go early, and their objects are pending for that while.
- Counting a skipped type went through each pinned tree with queued changes. That would now be the whole backlog at each status, so it uses the outbox's totals.

## Cost

One run each, by the command line, in a test build on a loaded machine: importing 100,000 records took 4.4 s on demand and 4.1 s selected. Syncing them took 7.6 and 7.2 s.

## Left

"Everything but photos" cannot be said, since a subscription names the types that it wants. So `all` with an on-demand type is refused, rather than downloading it in silence.
The bindings cannot create an object with both JSON and bytes in one call, as Rust and HTTP can. There an app pins the photo before it adds a caption.

**Tests.** `on_demand` in `crates/sim`, every seed, and `crates/sql/tests/replay.rs`. Two planted bugs were caught within the first 12 seeds.

# On a link that is slower than its space, a `sync` takes over 90 s and holds up live changes

**Found by** a review, which objected that this case had been kept out of CI because it passed only narrowly. Run again on a loaded machine, it failed: the `sync` was owed 98 photos, had 387, and had not returned after 90 s.
Another review objected that the guarantees let all live changes wait meanwhile, which 0.7.0's did not.

**Cause.** A `sync` ends with no part of a batch and nothing pending, so it pauses the feed. The pause stopped everything. So the device held it only after a short try, and after the backlog had reached three new highs.
In the simulator that took 24 s, the backlog went from 55 photos to 90, and orders then waited for 24 s.

**Fix.** The pause stops only what it has to.

- A small change that is a batch by itself leaves nothing pending, and is no part of anything. The node knows that of each entry in its history, and a selected type goes on as long as it gets only such changes.
- The node says what it keeps back. If that is only large payloads of types that the device is fetching payloads for anyway, no live change waits, so the device holds the pause from the start.

| other option | why not |
|---|---|
| end the `sync` with later photos pending | 0.7.0 promises that nothing is |
| always hold the pause from the start | orders that are written in batches would wait behind a single large photo, which is [the earlier bug](sync-stops-live-changes.md) |
| let the device name the types to stop | it learns of a batch only by getting a part of it |

**The wait cannot be removed altogether.** Let a writer save batches of an order and a photo for ever, faster than the link carries the photos. From some time on, the device lacks the photo of every batch that has just been saved. If it shows each order soon,
then at every later instant it has a part of a batch or a pending photo, and a `sync` can never end. So either the `sync` or some orders wait, and only the orders' wait ends.

**Left.** That proof covers changes that share a batch with a large payload or follow one. More than those wait, since a type's feed is one sequence with one cursor: all of a type stops at its first batch of several changes, or its first large payload.
A `sync` then still takes its tries first, and is as slow as before. The exception in the guarantees could be narrowed, but by that proof not removed. These ways were worked out, and not built:

| what would pass too | what it takes |
|---|---|
| small batches, until one touches a type that has stopped | the device applies a frame in slices, and takes itself for whole all through one that passes. It would have to know where each set of such frames ends. A mistake there ends a `sync` on half a batch, and on a full link there may be no moment between two sets |
| single objects of a type that has stopped | a cursor and a digest for each set of objects that are kept back |
| everything | the `sync` never ends, which is [the earlier bug](sync-stops-live-changes.md) |

**Tests.** `getting_in_step::a_sync_beside_more_photos…`, which fails with either half of the fix out, and `a_sync_ends_on_whole_batches_while_lone_changes_pass`, which fails if batches pass. `a_pause_that_keeps_back_small_changes…` guards the earlier fix.
`syncing/sync_is_starved_by_own_writes` in `checks/bugs`.

**Cost.** One byte in each frame of the feed. While a pause is held from the start, the heads of skipped types wait, and so does an edit of over 16 KiB in the type whose payloads the `sync` waits for.

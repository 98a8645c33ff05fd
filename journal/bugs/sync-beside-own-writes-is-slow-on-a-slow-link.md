# On a link that is slower than its space, a `sync` beside own writes takes over 90 s

**Open.**

**Found by** a review, which objected that this case had been kept out of CI because it passed only narrowly. Run again on a loaded machine, it failed: the `sync` was owed 98 photos, had 387, and had not returned after 90 s.

**Cause,** by reading. Before a device holds up live changes for a `sync`, it tries the last step, fetches what that left pending, and watches the backlog for three new highs. The backlog grows all the while,
and must then be fetched in full. So it ends, but late.

**Not tried.** Deciding sooner would hold up live changes behind a single large photo, which is the bug that those tries were made for.

**Test.** `syncing/sync_is_starved_by_own_writes` in `checks/bugs`, which CI runs and expects to fail.

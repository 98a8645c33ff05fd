# A second `import --objects` fails, doubles objects or leaves dead ids

**Found by** a model testing the clients. The last symptom was a known issue.

**Symptoms.**

- After Monday's export had been imported, Tuesday's failed with `key_reused` for good.
- A folder that was exported to each day brought one order back as 1, 2 and 4.
- The same import on a second device doubled every object without a name.
- A repeat rewrote an app's edit that named an old id.
- An import that was interrupted and run again left named objects with the old ids of their photos.
- An order kept a dead id if only its photo was brought back a second time.
- By reading: JSON and bytes were two batches, of which a create-only writer may save only the first.

**Cause and fix.** See [how an import knows what it has brought back](../bringing-objects-back.md).

**An erased photo.** Its origin went with its first change, so the order kept its id. An erasure leaves the root, and half of that one's nonce is now the origin.

**A photo that has left no trace.** If the first photo that was brought back has expired, nothing of it is left. Its id could then as well be that of another photo, so the import leaves it. The same goes for a named photo that has had to take two new names.
Up to 0.10.0 it did so in silence. It now lists each field that lacks the id of an object which was brought back, and has a dead id that the export does not. It imports all else, and fails.

Asking the order's own history was built: where its first patch equals the export but for ids, each dead id stands for the exported one in its place. The case passed. But an order that had come back from Tuesday's export, and whose photo had expired, was given Monday's other photo by an import of Monday's. A wrong link is worse than a dead one, so that was taken out.
An empty change for each link, whose operation id names the origin and the new id, would be exact. It is not built, since every object with links would carry those for good.

Devices that import while apart make an object each.

**Tests.** The cases in `later_exports`, `rescued_jobs` and `second_imports`; `round_trips::a_create_only_writer…` in `crates/cli`; those of `relinking.rs`.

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

**Left.** If the first photo that was brought back has been erased or has expired, its origin has gone with it. Its id could then as well be that of another photo, which an app has put in the field, so the import leaves it. The same goes for a named photo that has had to take two new names. The object's own history might tell; that has not been tried.
Devices that import while apart make an object each.

**Tests.** The cases in `later_exports`, `rescued_jobs` and `second_imports`; `round_trips::a_create_only_writer…` in `crates/cli`; that of `relinking.rs`.

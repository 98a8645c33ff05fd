# TypeScript's calls overtake earlier ones

**Found by** a model testing the npm package as an app's author, before 0.11.0. **Fixed.**

**Symptom.** In Node.js, `sync` returned with an earlier write unsaved 9 times of 30, if the app had not awaited that. `pin` and then `unpin` left the object pinned 51 times of 100. In both hosts, `close` failed a second change to one object, and any photo, as `closed`. A write whose stream had stalled never ended.

**Cause.** Only writes to one object had an order, and `close` knew only of writes that had been sent.

**Fix.** A write counts from its call, and `sync` and `close` wait for those. One whose stream is open does not hold up `sync`, and `close` fails it. Pins, tables, selections and the pace take turns as writes do.

**Tests.** "a sync covers the writes that were called before it…" and "closing tells each write the truth". The order of tables, selections and the pace has no test.

# A named import exits with 0, and none of its rows counts

**Found by** two models, testing writes and the command line.

**Symptom.** A laptop had missed one import. On a link with round trips of 1 s, just after an outage, or with pending objects, `import --name-field --wait` said "imported 40 records". No row had an effect, and there was no conflict.

**Cause.** A row that has changed back equals the device's stale put, and so writes nothing. The catch-up that prevents this was skipped unless the device connected within 3 s and had no `problem`. Where it ran, its result was thrown away.
The folder import had lost [the same 3 s](import-gives-up-on-a-cluster-in-reach.md) earlier, and the newer import brought them back.

**Fix.** The import always catches up. `wait_for_types` gives `Current` or `Offline`, so a caller has to choose what offline means. The import fails if one of its objects stays pending.
Offline it goes on with a note, but with `--wait` it fails: the network could return before the wait, which would then call the dropped rows saved. A batch whose object turns pending later waits and is sent again.

`put --name --wait` had the same mistake, since a command's device has often only just been opened. It now fetches its object first, for one more round trip.
One fetch was not enough: it takes a slow dial for no network. The first test missed that, since it read the value from the stale device itself.

**Cost.** Offline, a named import waits 30 s and not 3. A paused device does not wait.

**Tests.** `puts::a_named_import_catches_up…`, `an_offline_named_import…` and `a_pending_object…` in `crates/cli`; three cases in `checks/bugs`.

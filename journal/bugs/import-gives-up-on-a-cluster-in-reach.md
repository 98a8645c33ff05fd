# `import` doubles files although the cluster is in reach

**Found by** a model testing the commands.

**Symptom.** At a round trip of 1.5 s, or just after an outage, `import` went by what the device had, and made a second object of each file that another device had imported. On a thin link it gave up in the middle of a catch-up.

**Cause.** Any `problem` in the status cut its patience to 3 s, and a dial that is only slow gives one, as does a slow catch-up. Nor did it end the pause between two dials. At a longer round trip it also trusted a `seconds_behind` that was [too low](seconds-behind-leaves-out-the-link.md).
Three slow dials also made the status say that no node could serve the space.

**Fix.** It wakes the device, and waits until nothing has come for 30 s, as `sync` does. If the device is connected then, it fails. The status blames the nodes only once a subscription has failed.

**Not done.** A `sync` would also prove that the device has caught up. But it waits for the device's own uploads and for the content of every selected type, which can take hours when an import is resumed.

**What the fix got wrong,** as a model testing it found: its note blamed the link when the device had been revoked. It now gives the status's reason, and [does not wait then](import-on-a-revoked-device-waits.md).

**Cost.** Offline, an import waits 30 s and not 3, unless it has `--always-new`.

**Tests.** `whole_or_error::an_import_first_hears_what_others_have_saved` in `crates/cli`, and `thin::dials_that_are_only_slow…` in `crates/replica`.

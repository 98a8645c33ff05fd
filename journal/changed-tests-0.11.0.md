# Tests that 0.11.0 changed or removed

A test is replaced only by one as strict, or where its promise has changed by design. Somebody who did not make the change checks each row.

| test | what changed, and why | checked |
|---|---|---|
| every seed's check that no sound log is set apart | A node whose disk is put back from a damaged copy is now excused what it was excused when that copy was made. [Three seeds failed wrongly](bugs/simulator-forgets-the-damage-in-a-copy.md) without that. A new test shows that a sound copy excuses nothing | |
| `fleet::a_device_is_revoked_in_every_space…`, `journal::a_device_that_was_revoked_everywhere…` in the command's tests | By design `--reinstate` no longer undoes `cluster revoke`. They now expect that refusal, and the second lifts the ban first | |
| `journal::a_repair_takes_up_what_was_done_from_another_folder` | `space create` now copies bans, so the grant that repair was to undo is refused. The library makes that space instead, and the assertions are the same | |
| the grants of `checks/record` | They change a device's types at random, so they give `--widen` | |
